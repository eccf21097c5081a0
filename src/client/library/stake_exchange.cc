// A keeper's way to the rules and stakes of core/protocol/namespace_rules.h.
#include "client/library/exchange.h"
#include "client/library/grant_reader.h"

namespace tenure::library {
namespace {

constexpr Duration kStakeOutlasts = 7s;  // its report. Nobody can get that keeper's values meanwhile

using Rulings = GrantReader::Rulings;

// With one device. It answers only if all its loads are answered.
class StakeExchange : public std::enable_shared_from_this<StakeExchange> {
 public:
  StakeExchange(worker::DeviceSession& session, const GrantReader::Staking& own,
                std::shared_ptr<Gathering<std::vector<Rulings>>> all)
      : session_(session), own_(own.boards.at(session.era())), lasts_(own.lasts), all_(std::move(all)) {}

  void begin(bool has_stakes) {
    if (has_stakes) {
      const Range roll{session_.layout().keepers.start, sizeof(KeeperRoll)};
      session_.claims().send(Op::kLoad, bytes_of(roll), {},
                             std::bind_front(&StakeExchange::on_roll, shared_from_this()));
    }
    load({{session_.layout().header.start + RulesFront::kOffset, sizeof(RulesFront)}},
         &StakeExchange::on_front);
  }

 private:
  void load(const std::vector<Range>& ranges, void (StakeExchange::*then)(const ReplyView&)) {
    ++loads_;
    session_.claims().send(Op::kLoad, bytes_of_all(ranges), {},
                           [then, self = shared_from_this()](const ReplyView& reply) {
                             if (reply.status != Status::kOk) return;
                             std::invoke(then, *self, reply);
                             if (--self->loads_ == 0) self->all_->answers.push_back(std::move(self->answer_));
                           });
  }

  void on_roll(const ReplyView& reply) {
    is_refused_ = reply.status != Status::kOk;
    if (!is_refused_) others_ = others_on(read_as<KeeperRoll>(reply.payload), session_.identity().head);
  }

  void on_front(const ReplyView& reply) {
    const auto front = read_as<RulesFront>(reply.payload);
    const Layout& layout = session_.layout();
    answer_ = {.era = session_.era(), .version = front.version, .first = own_.first};
    if (front.version != own_.version) {
      answer_.records.emplace();
      if (front.used > 0) {
        load({{layout.rules.start, std::min(front.used, kMaxRuled) * sizeof(RulesRecord)}},
             &StakeExchange::on_records);
      }
    }
    if (!own_.version) return;
    // Places are never reused, so the stakes are right whatever the version.
    const StakesFront own{*own_.version, reply.now + lasts_, reply.now};
    Bytes row = copy_of(bytes_of(own).first(is_refused_ ? sizeof own.version : sizeof own));
    if (!is_refused_) append(row, bytes_of_all(own_.stakes));
    std::ignore = session_.claims().store(layout.stakes.at(raw(session_.identity().head)), row);
    if (is_refused_ || own_.end == 0) return;
    answer_.count = own_.end - own_.first;
    std::vector<Range> ranges;
    for (const size_t head : others_) {
      ranges.push_back({layout.stakes.at(head), sizeof(StakesFront)});
      ranges.push_back({layout.stakes.at(head) + (offsetof(Stakes, in) + own_.first * sizeof(Stake)),
                        answer_.count * sizeof(Stake)});
    }
    if (!ranges.empty()) load(ranges, &StakeExchange::on_rows);
  }

  void on_records(const ReplyView& reply) { answer_.records = read_all<RulesRecord>(reply.payload); }

  void on_rows(const ReplyView& reply) {
    const size_t each = reply.payload.size() / others_.size();
    for (size_t at = 0; at < others_.size(); ++at) {
      const ByteView row = reply.payload.subspan(at * each, each);
      const auto front = read_as<StakesFront>(row);
      if (front.until < reply.now - kStakeOutlasts) continue;
      answer_.rows.push_back({.head = static_cast<Head>(others_[at]),
                              .since = reply.now - std::clamp(front.at, DeviceTime(), reply.now),
                              .is_live = front.until > reply.now && front.until < reply.now + kLongestReport,
                              .is_behind = front.version < answer_.version,
                              .stakes = read_all<Stake>(row.subspan(sizeof front))});
    }
  }

  worker::DeviceSession& session_;
  const GrantReader::Staking::Board own_;
  const Duration lasts_;
  const std::shared_ptr<Gathering<std::vector<Rulings>>> all_;
  std::vector<size_t> others_;
  size_t loads_ = 0;         // that are yet to be answered
  bool is_refused_ = false;  // as a former member, which still learns the rules
  Rulings answer_;
};

}  // namespace

void GrantReader::exchange_stakes(const Worker& worker, const Staking& own,
                                  const std::function<void(std::vector<Rulings>)>& done) {
  const auto all = std::make_shared<Gathering<std::vector<Rulings>>>(done);
  worker.engine_->prompt([&](worker::WorkerCore& core) {
    const std::vector<worker::DeviceSession*> sessions = all_with(Feature::kNamespaceRules, core, own.boards);
    for (worker::DeviceSession* const session : sessions)
      std::make_shared<StakeExchange>(*session, own, all)->begin(own.has_stakes);
    // A pool that has a device of 0.5.1 has no rules. That one offers the first feature, as all do.
    if (sessions.empty() && !all_with(Feature{}, core, own.boards).empty()) all->answers.emplace_back();
  });
}

}  // namespace tenure::library
