// `tenure extent add`, `release`, `reclaim` and `list`.
#include <fmt/format.h>

#include "core/base/link_trouble.h"
#include "core/base/text.h"
#include "tenure/fabric.h"
#include "tools/cli/change.h"
#include "tools/cli/options.h"

namespace tenure::cli {
namespace {

using Json = nlohmann::json;

// For calls that end by themselves when a device is silent, and take longer when it is distant.
constexpr Timeout kLongestCall = control::Operator::kLongestOvertime;

uint64_t parse_blocks(const std::string& size) {
  const uint64_t bytes = cluster::parse_size(size);
  if (bytes == 0 || bytes % kBlockBytes != 0) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a whole number of 2 MiB blocks; write it like 64MiB or 1GiB", size));
  }
  return bytes / kBlockBytes;
}

BlockRange parse_range(const std::string& text) {
  const std::optional<Interval> range = parse_interval(text, kEndOfPoolBlocks);
  if (!range) {
    throw std::invalid_argument(fmt::format("\"{}\" is not a range of blocks; write it like 512-1023", text));
  }
  return {range->first, range->last - range->first + 1};
}

std::string amount(uint64_t blocks) {
  return fmt::format("{} block{} ({})", blocks, blocks == 1 ? "" : "s", cluster::format_blocks(blocks));
}
// Quoted, so that a tag cannot pass for more of the table or steer the terminal.
std::string quoted(const std::string& text) { return '"' + printable(text) + '"'; }

Json to_json(const BlockRange& range) { return {{"first", range.first}, {"count", range.count}}; }

Json to_json(const Extent& extent) {
  Json ranges = Json::array();
  for (const BlockRange& range : extent.ranges) ranges.push_back(to_json(range));
  return {{"head", extent.head},
          {"device", extent.device},
          {"id", extent.id},
          {"tag", extent.tag},
          {"state", extent.accepted ? "accepted" : "offered"},
          {"blocks", extent.blocks},
          {"ranges", ranges},
          {"seconds_left", in_seconds(extent.time_left)}};
}

std::string to_text(const Extent& extent) {
  return fmt::format(
      "head {}: {} {}, {}, {}", extent.head,
      extent.id.empty() ? "hand-over" : "extent " + quoted(extent.id) + " under", quoted(extent.tag),
      amount(extent.blocks),
      extent.accepted ? "accepted" : fmt::format("offered for {:.0f} s more", in_seconds(extent.time_left)));
}

void add_head(CLI::App& app, std::string& host) {
  app.add_option("--head,--host", host, "A host's name or head")->required()->type_name("HOST");
}

struct AddFlags {
  std::string host;
  AddOrder order;
  std::vector<std::string> ranges;
};

// An add waits for a device that falls silent, so its limit must suit the distance.
Timeout time_to_add(const Common& common) {
  constexpr int kReadingsOfAnAdd = 8;
  Console console(common);
  const Instant began = console.loop.now();
  const bool is_whole = console.loop.run(console.pool.servers()).unreached.empty();
  return kDefaultTimeout + (is_whole ? kReadingsOfAnAdd * (console.loop.now() - began) : 0s);
}

int add(const Common& common, const AddFlags& flags) {
  AddOrder order = flags.order;
  for (const std::string& range : flags.ranges) order.ranges.push_back(parse_range(range));
  const Extent extent = Fabric(common.dir).add(flags.host, order, time_to_add(common));
  report(common, to_json(extent), to_text(extent));
  return 0;
}

void declare_add(CLI::App& app, AddFlags& flags) {
  AddOrder& order = flags.order;
  add_head(app, flags.host);
  app.add_option("--tag", order.tag, "What a worker names to accept it")->required();
  add_parsed(app, "--size", order.blocks, parse_blocks, "How much, such as 1GiB")->type_name("SIZE");
  app.add_flag("--contiguous", order.contiguous, "One run of adjacent blocks");
  app.add_option("--range", flags.ranges, "These blocks, such as 512-1023,2048-2559")->delimiter(',');
  app.add_option("--id", order.id, "A repeat with the same id is the same offer");
  add_time(app, "--deadline", order.lifetime, "How long it stands (default: 60s)");
}

struct ReleaseFlags {
  std::string host;
  ReleaseOrder order;
  Duration wait{};
};

int release(const Common& common, const ReleaseFlags& flags) {
  ReleaseOrder order = flags.order;
  order.lifetime = std::max(order.lifetime, flags.wait);
  const uint64_t left = Fabric(common.dir).release(flags.host, order, flags.wait);
  report(common, {{"outstanding", left}},
         left == 0 ? "Released." : fmt::format("Asked; {} outstanding.", amount(left)));
  return left > 0 && flags.wait > 0s ? 1 : 0;
}

void declare_release(CLI::App& app, ReleaseFlags& flags) {
  ReleaseOrder& order = flags.order;
  add_head(app, flags.host);
  app.add_option("--tag", order.tag, "The extents with this tag");
  add_parsed(app, "--range", order.range, parse_range, "These blocks, such as 512-1023");
  add_parsed(app, "--size", order.blocks, parse_blocks, "This much, whichever blocks the workers choose")
      ->type_name("SIZE");
  add_time(app, "--deadline", order.lifetime, "How long it stands (default: 60s)");
  add_time(app, "--wait", flags.wait, "Wait this long, and fail if any is left");
}

// A device that is down must not keep the host from being fenced on the others.
std::optional<uint64_t> count_held(Fabric& fabric, const std::string& host) {
  try {
    return fabric.held_by(host, kLongestCall);
  } catch (const Unavailable&) {
    return std::nullopt;
  }
}

int reclaim(const Common& common, const std::string& host) {
  Fabric fabric(common.dir);
  const std::optional<uint64_t> blocks = count_held(fabric, host);
  fmt::print(common.json ? stderr : stdout, "Host {} will lose {}.\n", host,
             blocks ? amount(*blocks) : "all its blocks");
  std::fflush(stdout);
  fabric.reclaim(host, kLongestCall);
  report(common, {{"blocks", or_null(blocks)}}, "It is fenced, and they are free.");
  return 0;
}

int list(const Common& common) {
  Fabric fabric(common.dir);  // its links' troubles are forgotten with it
  const Listing listing = fabric.list(kLongestCall);
  Json json = {{"extents", Json::array()}, {"releases", Json::array()}, {"unreachable", listing.unreached}};
  std::vector<std::string> lines;
  for (const Extent& extent : listing.extents) {
    json["extents"].push_back(to_json(extent));
    lines.push_back(to_text(extent));
  }
  for (const PendingRelease& asked : listing.releases) {
    json["releases"].push_back({{"head", asked.head},
                                {"device", asked.device},
                                {"kind", asked.kind},
                                {"tag", asked.tag},
                                {"range", to_json(asked.range)},
                                {"outstanding", asked.outstanding},
                                {"seconds_left", in_seconds(asked.time_left)}});
    lines.push_back(fmt::format("head {}: asked to release ({}{}), {} outstanding", asked.head, asked.kind,
                                asked.tag.empty() ? "" : " " + quoted(asked.tag), amount(asked.outstanding)));
  }
  for (const unsigned device : listing.unreached) {
    const std::string_view trouble = link_trouble();
    lines.push_back(fmt::format("device {} {}{}", device,
                                trouble.empty() ? "did not answer" : "cannot be asked: ", trouble));
  }
  report(common, json,
         lines.empty() ? "No extents, offers or release requests." : fmt::to_string(fmt::join(lines, "\n")));
  return listing.unreached.empty() ? 0 : 1;
}

const Command kAdd("extent add", "Offer a host capacity under a tag", add, declare_add);
const Command kRelease("extent release", "Ask a host's workers to give blocks back", release,
                       declare_release);
const Command kReclaim("extent reclaim", "Fence a host and free all its blocks", reclaim, add_head);
const Command kList("extent list", "Show extents, open offers and release requests", list);

}  // namespace
}  // namespace tenure::cli
