// A keeper's way to the rules and stakes of core/protocol/namespace_rules.h.
#include "client/library/exchange.h"
#include "client/library/grant_reader.h"

namespace tenure::library {
namespace {

constexpr Duration kStakeOutlasts = 7s;  // its report

using Board = GrantReader::Staking::Board;
using Rulings = GrantReader::Rulings;

// Places are never reused, so the stakes are right whatever the version.
void store_stakes(worker::DeviceSession& session, const Board& own, Duration lasts) {
  if (!own.version) return;
  const StakesFront front{*own.version, own.now + lasts, own.now};
  Bytes row = copy_of(bytes_of(front).first(own.is_member ? sizeof front : sizeof front.version));
  if (own.is_member) append(row, bytes_of_all(own.stakes));
  std::ignore = session.claims().store(session.layout().stakes.at(raw(session.identity().head)), row);
}

// From one device, in one flight unless its rules or its roll are new. It answers only if all its loads are
// answered.
class StakeLoad : public std::enable_shared_from_this<StakeLoad> {
 public:
  StakeLoad(worker::DeviceSession& session, const Board& own,
            std::shared_ptr<Gathering<std::vector<Rulings>>> all)
      : session_(session),
        version_(own.version),
        all_(std::move(all)),
        answer_{.era = session.era(),
                .first = own.first,
                .count = own.is_member && own.end > 0 ? own.end - own.first : 0,
                .others = own.others} {}

  void begin() {
    const Layout& layout = session_.layout();
    load({{layout.header.start + RulesFront::kOffset, sizeof(RulesFront)},
          {layout.members.at(raw(session_.identity().head)), sizeof(MemberSetting)}},
         &StakeLoad::on_front);
    if (answer_.count == 0) return;
    load({{layout.keepers.start, sizeof(KeeperRoll)}}, &StakeLoad::on_roll);
    load_rows();
  }

 private:
  void load(const std::vector<Range>& ranges, std::function<void(StakeLoad&, const ReplyView&)> then) {
    ++loads_;
    session_.claims().send(Op::kLoad, bytes_of_all(ranges), {},
                           [then = std::move(then), self = shared_from_this()](const ReplyView& reply) {
                             if (reply.status != Status::kOk && reply.status != Status::kDenied) return;
                             reply.status == Status::kOk ? then(*self, reply) : self->on_denial();
                             if (--self->loads_ == 0) self->all_->answers.push_back(std::move(self->answer_));
                           });
  }

  void on_front(const ReplyView& reply) {
    const auto front = read_as<RulesFront>(reply.payload);
    answer_.is_member = read_as<MemberSetting>(reply.payload.subspan(sizeof front)).is_member();
    answer_.version = front.version;
    answer_.now = reply.now;
    answer_.heard_at = Instant::clock::now();
    if (front.version == version_) return;
    answer_.records.emplace();
    if (front.used == 0) return;
    load({{session_.layout().rules.start, std::min(front.used, kMaxRuled) * sizeof(RulesRecord)}},
         &StakeLoad::on_records);
  }

  // Of the roll, since the host is no longer a member. It still learns the rules.
  void on_denial() {
    answer_.others.clear();
    answer_.count = 0;
  }

  void on_records(const ReplyView& reply) { answer_.records = read_all<RulesRecord>(reply.payload); }

  void on_roll(const ReplyView& reply) {
    const std::vector<size_t> others =
        others_on(read_as<KeeperRoll>(reply.payload), session_.identity().head);
    if (std::exchange(answer_.others, others) != others) load_rows();
  }

  void load_rows() {
    const Region<Stakes>& rows = session_.layout().stakes;
    std::vector<Range> ranges;
    for (const size_t head : answer_.others) {
      ranges.push_back({rows.at(head), sizeof(StakesFront)});
      ranges.push_back({rows.at(head) + (offsetof(Stakes, in) + answer_.first * sizeof(Stake)),
                        answer_.count * sizeof(Stake)});
    }
    if (ranges.empty()) return;
    load(ranges, [heads = answer_.others](StakeLoad& self, const ReplyView& reply) {
      if (heads == self.answer_.others) self.on_rows(reply);
    });
  }

  void on_rows(const ReplyView& reply) {
    const size_t each = reply.payload.size() / answer_.others.size();
    for (size_t at = 0; at < answer_.others.size(); ++at) {
      const ByteView row = reply.payload.subspan(at * each, each);
      const auto front = read_as<StakesFront>(row);
      if (front.until < reply.now - kStakeOutlasts || front.until >= reply.now + kLongestReport) continue;
      answer_.rows.push_back({.head = static_cast<Head>(answer_.others[at]),
                              .since = reply.now - std::clamp(front.at, DeviceTime(), reply.now),
                              .is_live = front.until > reply.now,
                              .is_behind = front.version < answer_.version,
                              .stakes = read_all<Stake>(row.subspan(sizeof front))});
    }
  }

  worker::DeviceSession& session_;
  const std::optional<uint64_t> version_;
  const std::shared_ptr<Gathering<std::vector<Rulings>>> all_;
  size_t loads_ = 0;  // that are yet to be answered
  Rulings answer_;
};

}  // namespace

void GrantReader::exchange_stakes(const Worker& worker, const Staking& own,
                                  const std::function<void(std::vector<Rulings>)>& done) {
  const auto all = std::make_shared<Gathering<std::vector<Rulings>>>(done);
  worker.engine_->prompt([&](worker::WorkerCore& core) {
    const std::vector<worker::DeviceSession*> sessions = all_with(Feature::kNamespaceRules, core, own.boards);
    // A pool that has a device of 0.5.1 has no rules. That one offers the first feature, as all do.
    if (sessions.empty() && !all_with(Feature{}, core, own.boards).empty()) all->answers.emplace_back();
    for (worker::DeviceSession* const session : sessions) {
      const Board& board = own.boards.at(session->era());
      store_stakes(*session, board, own.lasts);
      if (board.is_awaited) std::make_shared<StakeLoad>(*session, board, all)->begin();
    }
  });
}

}  // namespace tenure::library
