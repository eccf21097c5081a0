// `tenure who BLOCK`: who holds it, from the pool, and who held it when, from the log.
#include <fmt/core.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "control/pool/operator.h"
#include "control/pool/witness.h"
#include "core/base/text.h"
#include "core/net/loop.h"
#include "device/log/text.h"
#include "tools/cli/log_search.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

struct WhoOptions {
  std::optional<unsigned> block;
  std::optional<unsigned> last = 20;
  log::Query query;
};

// One owner's time with the block.
struct Spell {
  Owner owner;
  std::optional<DeviceTime> from;   // none: before the log that was read
  std::optional<DeviceTime> until;  // none: the log does not say
  std::string end;                  // empty: it goes on
  std::optional<std::string> worker;
  std::string host;  // empty if the head has since gone to another machine
};

struct BlockHistory {
  std::deque<Spell> spells;
  uint64_t omitted = 0;
  Searched searched;
  bool has_gaps = false;
};

struct Present {
  std::string error;  // not empty: the holder is unknown
  Status doubt = Status::kOk;
  Owner owner;
  bool fenced = false;
  std::string worker;
  std::string host;
};

std::string how_it_ended(const log::Record& change) {
  if (change.after == change.before) return "renewed";
  if (change.after.state() == BlockState::kOwned) return "accepted";
  if (change.after.state() == BlockState::kOffered) return "handed over";
  const bool by_holder = change.role == Role::kWorker &&
                         change.before == Owner::holder(change.head, change.incarnation, change.slot);
  if (by_holder) return "released";
  return (change.before.state() == BlockState::kOffered ? "withdrawn by " : "swept by ") +
         log::format_caller(change);
}

BlockHistory history_of(const cluster::Config& config, DeviceIndex device, const WhoOptions& options) {
  BlockHistory history;
  std::deque<Spell>& spells = history.spells;
  const auto goes_on = [&spells] { return !spells.empty() && spells.back().end.empty(); };
  log::Query query = options.query;
  query.block = options.block;
  history.searched = search_logs(config, {&device, 1}, query, [&](const log::Search::Hit& hit) {
    const log::Record* change = hit.record;
    const auto begin = [&](Owner owner, std::optional<DeviceTime> from) {
      const std::string* name = hit.source->workers.name_of(owner, change->stamp);
      const std::string* host = hit.source->host_of(owner.head(), from.value_or(DeviceTime()));
      spells.push_back({.owner = owner,
                        .from = from,
                        .worker = name != nullptr ? std::optional(*name) : std::nullopt,
                        .host = host != nullptr ? *host : ""});
    };
    if (change == nullptr) {
      history.has_gaps |= hit.gap != log::Break::kNewMemory;
      if (goes_on()) {
        spells.back().end =
            hit.gap == log::Break::kNewMemory ? "the device lost its memory" : "the log has a gap";
      }
    } else if (log::is_table_cas(*change, hit.source->layout) && change->result == Status::kOk) {
      if (change->before != Owner()) {
        if (!goes_on()) begin(change->before, std::nullopt);
        spells.back().until = change->stamp;
        spells.back().end = how_it_ended(*change);
      }
      if (change->after != Owner()) begin(change->after, change->stamp);
      for (; spells.size() > *options.last; ++history.omitted) spells.pop_front();
    }
    return true;
  });
  return history;
}

Present present_of(net::Loop& loop, const cluster::Config& config, DeviceIndex device, PoolBlock block) try {
  control::Operator pool(loop, config);
  control::ManagerPort& port = pool.port(device);
  Present present;
  const auto require = [](Status status) {
    if (status != Status::kOk) throw std::runtime_error(std::string(explain(status)));
  };
  const auto read = [&]<typename Record>(const Region<Record>& region, uint64_t index) {
    const auto loaded = loop.run(control::read_region(port.reader, region, 1, index));
    require(loaded.status);
    return loaded.records[0];
  };
  // A device that waits keeps its claims, so a holder that it names is worth telling. A free block is not.
  present.doubt = loop.run(control::read_witness(port.reader, port.layout)).status;
  if (present.doubt != Status::kNotReady) require(present.doubt);
  const Owner owner = present.owner = read(port.layout.table, block - port.site.first_block).owner();
  if (owner == Owner()) {
    require(present.doubt);
    return present;
  }

  present.fenced = standing_of(owner, read(port.layout.heads, raw(owner.head())).tenancy) != Standing::kLive;
  if (present.fenced || owner.state() != BlockState::kOwned) return present;
  const uint64_t slot = Layout::slot_index(owner.head(), owner.slot());
  present.fenced = !read(port.layout.slots, slot).tenancy.is_live();
  present.worker = unpadded(read(port.layout.labels, slot).name);
  return present;
} catch (const std::runtime_error& error) {
  return {.error = error.what()};  // the log may still be read, even with no key
}

nlohmann::json to_json(Owner owner, const std::string& host) {
  if (owner == Owner()) return {{"state", "free"}};
  const bool owned = owner.state() == BlockState::kOwned;
  nlohmann::json json = {{"state", owned ? "owned" : "offered"},
                         {"head", raw(owner.head())},
                         {"host", host},
                         {"incarnation", owner.incarnation_bits()}};
  if (owned) json["slot"] = raw(owner.slot());
  return json;
}

nlohmann::json to_json(const Present& present, const BlockHistory& history) {
  nlohmann::json json = {{"state", "unknown"}, {"error", present.error}};
  if (present.error.empty()) json = to_json(present.owner, present.host);
  if (present.doubt != Status::kOk) json["error"] = explain(present.doubt);
  if (json.contains("head")) json.update({{"fenced", present.fenced}, {"worker", present.worker}});
  json["history"] = nlohmann::json::array();
  for (const Spell& spell : history.spells) {
    nlohmann::json& entry = json["history"].emplace_back(to_json(spell.owner, spell.host));
    entry["from"] = spell.from ? nlohmann::json(log::format_time(*spell.from)) : nullptr;
    entry["until"] = spell.until ? nlohmann::json(log::format_time(*spell.until)) : nullptr;
    entry["worker"] = spell.worker ? nlohmann::json(*spell.worker) : nullptr;
    entry["end"] = spell.end.empty() ? nullptr : nlohmann::json(spell.end);
  }
  json["omitted"] = history.omitted;
  const std::optional<DeviceTime> kept_from = history.searched.kept_from;
  json["log_kept_from"] = kept_from ? nlohmann::json(log::format_time(*kept_from)) : nullptr;
  return json;
}

std::string describe(Owner owner, const std::string& name) {
  return log::format_owner(owner) + (owner == Owner() || name.empty() ? "" : " (" + name + ")");
}

void print_text(const Present& present, const BlockHistory& history) {
  if (!present.error.empty()) {
    fmt::print("unknown: {}", present.error);
  } else {
    fmt::print("{}{}", present.owner.state() == BlockState::kOwned ? "held by " : "",
               describe(present.owner, present.host));
    if (!present.worker.empty()) fmt::print(", worker {:?}", present.worker);
    if (present.fenced) fmt::print(", which is fenced: it awaits a sweep");
    if (present.doubt != Status::kOk) fmt::print(". That is not sure: {}", explain(present.doubt));
  }
  fmt::print(".\n");
  if (history.searched.kept_from) {
    fmt::print("Its owners before {} are unknown, because the log has wrapped.\n",
               log::format_time(*history.searched.kept_from));
  }
  if (!history.spells.empty()) {
    fmt::print("{:<30}  {:<30}  OWNER\n", "FROM", "UNTIL");
  } else if (history.searched.whole && !history.searched.kept_from && !history.has_gaps) {
    fmt::print("The log has no change of its owner.\n");
  }
  if (history.omitted != 0) fmt::print("({} earlier; --last N shows more)\n", history.omitted);
  for (const Spell& spell : history.spells) {
    fmt::print("{:<30}  {:<30}  {}{}{}\n", spell.from ? log::format_time(*spell.from) : "earlier",
               spell.until         ? log::format_time(*spell.until)
               : spell.end.empty() ? "now"
                                   : "unknown",
               describe(spell.owner, spell.host),
               spell.worker ? fmt::format(", worker {:?}", *spell.worker) : "",
               spell.end.empty() ? "" : "; " + spell.end);
  }
}

int who(const Common& common, const WhoOptions& options) {
  if (*options.last == 0) throw std::invalid_argument("--last must be 1 or more");
  const cluster::Config config = cluster::load_config(common.dir);
  const PoolBlock block = *options.block;
  const DeviceIndex device = device_with(config, block);
  net::Loop loop;  // it knows why links failed, so it outlives the report
  Present present = present_of(loop, config, device, block);
  const BlockHistory history = history_of(config, device, options);
  const bool may_have_left =
      present.fenced && !history.spells.empty() && history.spells.back().owner == present.owner;
  present.host =
      may_have_left ? history.spells.back().host : config.name_of(present.owner.head()).value_or("");
  if (common.json) {
    nlohmann::json json = to_json(present, history);
    json.update({{"block", block}, {"device", raw(device)}});
    fmt::print("{}", to_line(json));
  } else {
    fmt::print("Block {}, on device {}, is ", block, raw(device));
    print_text(present, history);
  }
  return present.error.empty() && present.doubt == Status::kOk && history.searched.whole ? 0 : 1;
}

const Command kWho("who", "Say who holds a block, and who held it when", who,
                   [](CLI::App& app, WhoOptions& options) {
                     add_count(app, "block", options.block, "The block's number in the pool")->required();
                     add_count(app, "--last", options.last, "How many owners to list (default: 20)");
                     add_since(app, options.query);
                   });

}  // namespace
}  // namespace tenure::cli
