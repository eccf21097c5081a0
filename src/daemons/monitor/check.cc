#include "daemons/monitor/check.h"

#include <set>

#include "control/pool/table_scan.h"
#include "control/pool/witness.h"
#include "core/net/loop.h"

namespace tenure::monitor {
namespace {

constexpr size_t kHostsAtOnce = 64;
constexpr BlockCount kPieceBlocks = (1 << 20) / sizeof(Word);  // of the table, in memory at a time
constexpr Duration kFirstPause = 50ms;
constexpr Duration kLongestPause = 1s;
// A generation that wraps, as the narrow build's does, can make a busy word look unchanged in one round.
constexpr unsigned kFewestRounds = 5;

struct Suspect {
  PoolBlock block = 0;
  Word word;
};

class LeakSearch {
 public:
  LeakSearch(std::deque<control::ManagerPort>& ports, control::ServiceLinks& services, CheckOptions options)
      : ports_(ports),
        services_(services),
        options_(std::move(options)),
        heads_(ports.size()),
        suspects_(ports.size()) {}

  Task<Findings> run() {
    Runtime& runtime = ports_[0].reader.runtime();
    co_await read_heads();
    std::set<Head> hosts = holders();
    co_await ask(hosts);
    for (size_t device = 0; device < ports_.size(); ++device) co_await find_suspects(device);
    const Instant deadline = runtime.now() + options_.patience;
    for (Duration pause = kFirstPause; has_suspects() && !options_.stop.stop_requested();) {
      co_await sleep(runtime, pause);
      pause = std::min(2 * pause, kLongestPause);
      const bool out_of_patience = runtime.now() >= deadline;
      ++rounds_;
      hosts = suspected();
      co_await ask(hosts);
      co_await read_heads();
      for (size_t device = 0; device < ports_.size(); ++device) {
        co_await drop_changed(device);
        std::erase_if(suspects_[device],
                      [&](const Suspect& suspect) { return judge(device, suspect, out_of_patience); });
      }
    }
    co_return conclude();
  }

 private:
  bool concerns(Head head) const { return options_.only.value_or(head) == head; }
  bool is_reached(size_t device) const { return !findings_.unreached.contains(DeviceIndex{} + device); }
  bool has_suspects() const { return !std::ranges::all_of(suspects_, &std::vector<Suspect>::empty); }

  void note(size_t device, Status status) {
    if (status == Status::kOk) return;
    if (status != Status::kRemoved) findings_.unreached[DeviceIndex{} + device] = status;
    suspects_[device].clear();
  }

  Task<> read_heads() {
    for (size_t device = 0; device < ports_.size(); ++device) {
      if (!is_reached(device)) continue;
      heads_[device] = co_await control::read_witness(ports_[device].reader, ports_[device].layout);
      note(device, heads_[device].status);
      const control::Policy policy = heads_[device].pool_policy();
      for (const DeviceIndex lacking : policy.unlisted(ports_.size()))
        findings_.unreached[lacking] = Status::kBroken;
    }
  }

  std::set<Head> holders() const {
    std::set<Head> heads;
    for (const control::Heads& device : heads_) {
      for (Head head{}; raw(head) < device.records.size(); head = head + 1) {
        if (device.records[raw(head)].owned != 0 && concerns(head)) heads.insert(head);
      }
    }
    return heads;
  }

  std::set<Head> suspected() const {
    std::set<Head> heads;
    for (size_t device = 0; device < ports_.size(); ++device) {
      for (const Suspect& suspect : suspects_[device]) {
        if (!heads_[device].is_stale(suspect.word.owner())) heads.insert(suspect.word.owner().head());
      }
    }
    return heads;
  }

  Task<> ask(const std::set<Head>& heads) {
    std::vector<Head> queue(heads.begin(), heads.end());
    for (std::optional<HostHoldings>& answer : answers_) answer.reset();
    std::vector<Task<>> askers;
    while (askers.size() < kHostsAtOnce && !queue.empty()) askers.push_back(ask_in_turn(queue));
    for (Task<>& asker : askers) co_await asker;
  }

  Task<> ask_in_turn(std::vector<Head>& queue) {
    while (!queue.empty() && !options_.stop.stop_requested()) {
      const Head head = queue.back();
      queue.pop_back();
      std::vector<DeviceIndex> attached;
      BlockCount pool_blocks = 0;
      for (size_t device = 0; device < heads_.size(); ++device) {
        pool_blocks += ports_[device].site.blocks;
        if (heads_[device].of(head).tenancy.is_live()) attached.push_back(DeviceIndex{} + device);
      }
      Task<HostHoldings> asking = ask_host(services_, attached, head, pool_blocks);
      HostHoldings answer = co_await asking;
      answers_[raw(head)] = std::move(answer);
    }
  }

  const WorkerHoldings* worker_of(Owner owner) const {
    const std::optional<HostHoldings>& host = answers_[raw(owner.head())];
    if (!host) return nullptr;
    const auto worker = host->workers.find(owner.slot());
    return worker == host->workers.end() ? nullptr : &worker->second;
  }

  // Counts the block if its worker lists it or cannot be asked.
  bool account_for(size_t device, const Suspect& suspect) {
    const Owner owner = suspect.word.owner();
    const std::optional<HostHoldings>& host = answers_[raw(owner.head())];
    if (!host || heads_[device].is_stale(owner)) return false;
    const WorkerHoldings* worker = worker_of(owner);
    if (worker != nullptr && worker->answered) {
      const bool listed = worker->holds(suspect.block);
      findings_.confirmed += listed ? 1 : 0;
      return listed;
    }
    if (worker == nullptr && host->failure.empty()) return false;
    const std::optional<Slot> slot = worker == nullptr ? std::nullopt : std::optional(owner.slot());
    Unasked& unasked = unasked_[{owner.head(), slot}];
    if (unasked.blocks++ == 0) {
      unasked = {owner.head(), slot, slot ? "the worker did not answer within 2 s" : host->failure, 1};
    }
    return true;
  }

  Task<> find_suspects(size_t device) {
    if (!is_reached(device)) co_return;
    control::ManagerPort& port = ports_[device];
    const control::StretchVisitor visit = [&](const control::TableStretch& words) {
      for (size_t index = 0; index < words.size(); ++index) {
        const Suspect suspect{port.site.first_block + raw(words.first) + index, words[index]};
        const Owner owner = suspect.word.owner();
        if (owner.state() == BlockState::kFree || !concerns(owner.head())) continue;
        // An offer to a live host is in nobody's hands yet, and lapses by itself.
        if (owner.state() == BlockState::kOffered && !heads_[device].is_stale(owner)) continue;
        if (!account_for(device, suspect)) suspects_[device].push_back(suspect);
      }
    };
    const Status status = co_await control::scan_table(port.reader, port.layout, visit);
    note(device, status);
  }

  Task<> drop_changed(size_t device) {
    control::ManagerPort& port = ports_[device];
    std::vector<Suspect> unchanged;
    control::Loaded<Word> piece;
    BlockCount first = 0;
    for (const Suspect& suspect : suspects_[device]) {
      const BlockCount block = suspect.block - port.site.first_block;
      if (block >= first + piece.records.size()) {
        first = block - block % kPieceBlocks;
        const BlockCount count = std::min(kPieceBlocks, port.layout.blocks - first);
        piece = co_await control::read_region(port.reader, port.layout.table, count, first);
        if (!piece.ok()) co_return note(device, piece.status);
      }
      if (piece.records[block - first] == suspect.word) unchanged.push_back(suspect);
    }
    suspects_[device] = std::move(unchanged);
  }

  // For a word that stood unchanged around the latest answers. Returns whether the matter is closed.
  bool judge(size_t device, const Suspect& suspect, bool out_of_patience) {
    if (account_for(device, suspect)) return true;
    const Owner owner = suspect.word.owner();
    const bool stale = heads_[device].is_stale(owner);
    if (!stale && owner.state() == BlockState::kOffered) {
      return true;  // to an incarnation newer than the scan
    }
    if (stale) {
      // The fence may have come during the check, and has the promised time of its own.
      const HeadRecord& record = heads_[device].records[raw(owner.head())];
      const bool overdue = record.tenancy.standing() != Standing::kFencing &&
                           heads_[device].now - record.fenced_at >= options_.patience;
      if (overdue) add_leak(suspect, LeakKind::kUnswept, "");
      return overdue || out_of_patience;
    }
    if (!answers_[raw(owner.head())]) return out_of_patience;  // it seemed fenced when the others were asked
    const WorkerHoldings* worker = worker_of(owner);
    const bool sure = rounds_ >= kFewestRounds && worker != nullptr && is_sure(*worker, device, owner);
    if (!out_of_patience && !sure) return false;
    add_leak(suspect, worker == nullptr ? LeakKind::kNoWorker : LeakKind::kForgotten,
             worker == nullptr ? "" : worker->name);
    return true;
  }

  static bool is_sure(const WorkerHoldings& worker, size_t device, Owner owner) {
    const auto incarnation = worker.incarnations.find(DeviceIndex{} + device);
    return !worker.busy && incarnation != worker.incarnations.end() &&
           owner.names(owner.head(), incarnation->second);
  }

  void add_leak(const Suspect& suspect, LeakKind kind, const std::string& worker) {
    const Owner owner = suspect.word.owner();
    const Leak fresh{owner.head(), owner.slot(), kind, worker};
    Leak& leak = leaks_.try_emplace({fresh.head, fresh.slot, kind}, fresh).first->second;
    if (leak.runs.empty() || leak.runs.back().first + leak.runs.back().count != suspect.block) {
      leak.runs.push_back({suspect.block, 0});
    }
    ++leak.runs.back().count;
    ++leak.blocks;
  }

  Findings conclude() {
    for (auto& [key, leak] : leaks_) findings_.leaks.push_back(std::move(leak));
    for (auto& [key, unasked] : unasked_) findings_.unasked.push_back(std::move(unasked));
    return std::move(findings_);
  }

  std::deque<control::ManagerPort>& ports_;
  control::ServiceLinks& services_;
  const CheckOptions options_;
  std::vector<control::Heads> heads_;           // by device
  std::vector<std::vector<Suspect>> suspects_;  // by device, in order
  std::vector<std::optional<HostHoldings>> answers_{kMaxHeads};
  std::map<std::tuple<Head, Slot, LeakKind>, Leak> leaks_;
  std::map<std::pair<Head, std::optional<Slot>>, Unasked> unasked_;
  unsigned rounds_ = 0;
  Findings findings_;
};

}  // namespace

Findings check(net::Loop& loop, const cluster::Config& config, Credential credential, CheckOptions options) {
  std::deque<control::ManagerPort> ports;
  for (const control::Site& site : control::sites_of(config)) {
    credential.identity.device_index = DeviceIndex{} + ports.size();
    ports.emplace_back(loop, site, credential);
  }
  control::ServiceLinks services(loop, credential, control::sites_of(config));
  LeakSearch inquiry(ports, services, std::move(options));
  return loop.run(inquiry.run());
}

}  // namespace tenure::monitor
