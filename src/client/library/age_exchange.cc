// A keeper's way to the reports of core/protocol/ages.h and namespace_rules.h.
#include "client/library/engine.h"
#include "client/library/grant_reader.h"

namespace tenure::library {
namespace {

constexpr Duration kLongestReport = 10s;  // one that seems to last longer is of another clock

constexpr Duration kStakeOutlasts = 7s;  // its report. Nobody can get that keeper's values meanwhile

using Done = std::function<void(std::vector<AgeReport>)>;

// Any worker can store a report, but only members' keepers are on the roll.
std::vector<size_t> others_on(const KeeperRoll& roll, Head head) {
  std::vector<size_t> others;
  for (size_t other = 0; other < kMaxHeads; ++other) {
    if ((roll[other / 64] >> other % 64 & 1) != 0 && other != raw(head)) others.push_back(other);
  }
  return others;
}

worker::DeviceSession* first_with(Feature feature, worker::WorkerCore& core, const std::set<uint64_t>& eras) {
  for (const size_t device : worker::members(core.router().answering())) {
    worker::DeviceSession& session = core.router().tenancy(device)->session;
    if (eras.contains(session.era()) && session.claims().features().has(feature)) return &session;
  }
  return nullptr;
}

void exchange(worker::DeviceSession& session, const KeeperRoll& roll, const AgeReport& own,
              const Done& done) {
  const Head head = session.identity().head;
  const std::vector<size_t> others = others_on(roll, head);
  if (others.empty()) return done({});
  std::ignore = session.claims().store(session.layout().ages.at(raw(head)), bytes_of(own));
  const Range range{session.layout().ages.start, (others.back() + 1) * sizeof(AgeReport)};
  session.claims().send(Op::kLoad, bytes_of(range), {}, [=](const ReplyView& reply) {
    if (reply.payload.size() != range.length) return;
    std::vector<AgeReport> reports;
    for (const size_t other : others) {
      const auto report = read_as<AgeReport>(reply.payload, other);
      if (report.until > reply.now && report.until < reply.now + kLongestReport) reports.push_back(report);
    }
    done(std::move(reports));
  });
}

using Rulings = GrantReader::Rulings;

// It ends with the last load that it has sent, whether or not that was answered.
class StakeExchange : public std::enable_shared_from_this<StakeExchange> {
 public:
  StakeExchange(worker::DeviceSession& session, GrantReader::Staking own, std::function<void(Rulings)> done)
      : session_(session), own_(std::move(own)), done_(std::move(done)) {}

  void begin() {
    if (own_.has_stakes) {
      const Range roll{session_.layout().keepers.start, sizeof(KeeperRoll)};
      session_.claims().send(Op::kLoad, bytes_of(roll), {},
                             std::bind_front(&StakeExchange::on_roll, shared_from_this()));
    }
    load({{session_.layout().header.start + RulesFront::kOffset, sizeof(RulesFront)}},
         &StakeExchange::on_front);
  }

 private:
  void load(const std::vector<Range>& ranges, void (StakeExchange::*then)(const ReplyView&)) {
    session_.claims().send(
        Op::kLoad, bytes_of_all(ranges), {}, [then, self = shared_from_this()](const ReplyView& reply) {
          if (self->answer_.has_failed) return;
          self->answer_.has_failed = reply.status != Status::kOk;
          self->answer_.has_failed ? self->done_({.has_failed = true}) : std::invoke(then, *self, reply);
        });
  }

  void on_roll(const ReplyView& reply) {
    is_refused_ = reply.status != Status::kOk;
    if (is_refused_) return;
    std::ranges::copy(others_on(read_as<KeeperRoll>(reply.payload), session_.identity().head),
                      std::back_inserter(heads_));
  }

  void on_front(const ReplyView& reply) {
    const auto front = read_as<RulesFront>(reply.payload);
    const Layout& layout = session_.layout();
    answer_ = {.era = session_.era(), .version = front.version, .first = own_.first};
    if (answer_.era != own_.era || front.version != own_.version) {
      if (front.used == 0) return on_records({});
      return load({{layout.rules.start, std::min(front.used, kMaxRuled) * sizeof(RulesRecord)}},
                  &StakeExchange::on_records);
    }
    if (is_refused_) return done_({.has_failed = true});
    const StakesFront own{own_.version, reply.now + own_.lasts, reply.now};
    Bytes row = copy_of(bytes_of(own).first(own_.stakes.empty() ? offsetof(StakesFront, at) : sizeof own));
    append(row, bytes_of_all(own_.stakes));
    std::ignore = session_.claims().store(layout.stakes.at(heads_[0]), row);
    if (own_.stakes.empty()) return done_(answer_);
    std::vector<Range> ranges;
    for (const size_t head : heads_) {
      ranges.push_back({layout.stakes.at(head), sizeof(StakesFront)});
      ranges.push_back({layout.stakes.at(head) + (offsetof(Stakes, in) + own_.first * sizeof(Stake)),
                        (own_.end - own_.first) * sizeof(Stake)});
    }
    load(ranges, &StakeExchange::on_rows);
  }

  void on_records(const ReplyView& reply) {
    answer_.records = read_all<RulesRecord>(reply.payload);
    done_(std::move(answer_));
  }

  void on_rows(const ReplyView& reply) {
    const size_t each = reply.payload.size() / heads_.size();
    for (size_t at = 0; at < heads_.size(); ++at) {
      const ByteView row = reply.payload.subspan(at * each, each);
      const auto front = read_as<StakesFront>(row);
      if (at > 0 && front.until < reply.now - kStakeOutlasts) continue;
      const bool is_live = front.version == own_.version && front.until > reply.now &&
                           front.until < reply.now + kLongestReport;
      answer_.rows.push_back({static_cast<Head>(heads_[at]),
                              reply.now - std::clamp(front.at, DeviceTime(), reply.now), is_live,
                              read_all<Stake>(row.subspan(sizeof front))});
    }
    done_(std::move(answer_));
  }

  worker::DeviceSession& session_;
  const GrantReader::Staking own_;
  const std::function<void(Rulings)> done_;
  std::vector<size_t> heads_{raw(session_.identity().head)};
  bool is_refused_ = false;  // as a former member, which still learns the rules
  Rulings answer_;
};

}  // namespace

void GrantReader::exchange_ages(const Worker& worker, const std::set<uint64_t>& eras, const AgeReport& own,
                                Duration lasts, const Done& done) {
  worker.engine_->prompt([&](worker::WorkerCore& core) {
    worker::DeviceSession* const session = first_with(Feature::kAgeReports, core, eras);
    if (session == nullptr) return;
    const Range range{session->layout().keepers.start, sizeof(KeeperRoll)};
    session->claims().send(Op::kLoad, bytes_of(range), {}, [=](const ReplyView& reply) {
      if (reply.payload.size() != range.length) return;
      AgeReport report = own;
      report.until = reply.now + lasts;
      exchange(*session, read_as<KeeperRoll>(reply.payload), report, done);
    });
  });
}

void GrantReader::exchange_stakes(const Worker& worker, const Staking& own,
                                  const std::function<void(Rulings)>& done) {
  worker.engine_->prompt([&](worker::WorkerCore& core) {
    if (worker::DeviceSession* const session = first_with(Feature::kNamespaceRules, core, own.eras))
      return std::make_shared<StakeExchange>(*session, own, done)->begin();
    // A pool that has a device of 0.5.1 has no rules. That one offers the first feature, as all do.
    done({.has_failed = first_with(Feature{}, core, own.eras) == nullptr});
  });
}

}  // namespace tenure::library
