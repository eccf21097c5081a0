#include "client/cache/sharing/inquiry.h"

#include <ranges>

#include "client/cache/sharing/asks.h"
#include "client/cache/sharing/canvass.h"
#include "client/cache/sharing/courier.h"
#include "core/net/poller.h"

namespace tenure::cache {
namespace {

constexpr uint64_t kLeastForThread = 4 << 20;

class Inquiry {
 public:
  Inquiry(Lines& lines, Switchboard& board, const Hints& hints, Errand errand, std::span<Sought> keys)
      : lines_(lines), board_(board), hints_(hints), errand_(errand), keys_(keys), found_at_(keys.size()) {}

  std::vector<std::optional<Head>> run(std::optional<Head> known_holder) {
    std::vector<Lead> leads;
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (!keys_[at].finding)
        leads.push_back({at, known_holder ? Holders{*known_holder} : hints_.other_holders(at)});
    }
    if (!known_holder && !leads.empty() && board_.hint_moves().may_lack_a_keeper(hints_)) {
      roll_ = load_roll(lines_);
      if (roll_.is_whole) board_.hint_moves().note_keepers(roll_.others);
    }
    guess_from_neighbours(leads);
    for (bool asks_again = true; asks_again && !leads.empty();) {
      const DeviceSet prompt = lines_.prompt();
      for (Lead& lead : leads) lead.asked = 0;
      follow(leads);
      for (Lead& lead : leads) lead.known = lead.holders.size();
      if (!known_holder) ask_around(leads);
      follow(leads);
      asks_again = lines_.has_lost_any(prompt);  // and perhaps an ask with it
      // An heir that is drained too may have passed it on since it answered.
      asks_again |= std::ranges::any_of(
          leads, [](const Lead& lead) { return lead.has_left && lead.holders.size() > lead.known; });
    }
    return std::move(found_at_);
  }

 private:
  // A key that is yet to be found.
  struct Lead {
    size_t key = 0;
    Holders holders;
    size_t asked = 0;       // of those
    size_t known = 0;       // before all members were last asked
    bool has_left = false;  // a host that its hint names, so an heir may just have taken it
  };
  using Groups = std::map<Head, std::vector<Sought*>>;

  // A prompt's pages are set together, so a key whose hint is out of reach is likely to lie with its
  // neighbour.
  static void guess_from_neighbours(std::span<Lead> leads) {
    auto neighbour = std::ranges::find_if(leads, [](const Lead& lead) { return !lead.holders.empty(); });
    for (auto lead = leads.begin(); lead != leads.end() && neighbour != leads.end(); neighbour = lead++) {
      if (lead->holders.empty()) lead->holders = {neighbour->holders.front()};
    }
  }

  // Leaves those that none of their holders has given.
  void follow(std::vector<Lead>& leads) {
    for (Groups groups; !(groups = next_to_ask(leads)).empty();) {
      ask(groups);
      Groups wrong_hints;
      for (Lead& lead : leads) {
        const std::optional<Finding> finding = keys_[lead.key].finding;
        if (!finding) continue;
        const Head holder = lead.holders[lead.asked - 1];
        if (finding >= Finding::kThere) {
          found_at_[lead.key] = holder;
        } else if (finding == Finding::kAbsent && hints_.names(lead.key, holder)) {
          wrong_hints[holder].push_back(&keys_[lead.key]);
          lead.has_left = true;
        }
      }
      for (const auto& [holder, keys] : wrong_hints) tell_about(Errand::kCheckHints, holder, keys);
      std::erase_if(leads, [this](const Lead& lead) { return found_at_[lead.key].has_value(); });
    }
  }

  Groups next_to_ask(std::span<Lead> leads) {
    Groups groups;
    for (Lead& lead : leads) {
      Sought& key = keys_[lead.key];
      key = {key.asked, key.parts};
      if (lead.asked < lead.holders.size() && !lines_.is_interrupted())
        groups[lead.holders[lead.asked++]].push_back(&key);
    }
    return groups;
  }

  void ask_around(std::span<Lead> leads) {
    if (leads.empty()) return;
    const bool may_be_moving = !board_.hint_moves().were_over(lines_) || lines_.lacks_devices();
    if (may_be_moving) board_.hint_moves().look(lines_);
    std::vector<Lead*> doubtful;
    std::vector<KeyHash> hashes;
    for (Lead& lead : leads) {
      if (may_be_moving || lead.has_left || !hints_.is_loaded(lead.key) || hints_.is_flagged(lead.key) ||
          roll_.lacks_any_on(hints_.device(lead.key))) {
        doubtful.push_back(&lead);
        hashes.push_back(keys_[lead.key].asked.hash);
      }
    }
    for (size_t at = 0; const Canvassed& key : canvass(lines_, board_, Errand::kFind, hashes)) {
      Holders& holders = doubtful[at++]->holders;
      for (const Head holder : key.holders) {
        if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
      }
    }
  }

  // A device that has one of the holder's hints has let it listen.
  std::optional<size_t> way_to(Head holder, std::span<Sought* const> keys) const {
    const DeviceSet prompt = roll_.ways_to(holder, lines_.prompt());
    if (prompt.none()) return std::nullopt;
    size_t way = *members(prompt).begin();
    for (const Sought* key : keys) {
      const size_t at = key - keys_.data();
      if (!prompt[hints_.device(at)]) continue;
      way = hints_.device(at);
      if (hints_.names(at, holder)) break;
    }
    return way;
  }

  size_t threads_for(uint64_t bytes) const {
    if (errand_ != Errand::kGet || bytes < 2 * kLeastForThread) return 1;
    return 1 +
           std::min<uint64_t>({bytes / kLeastForThread - 1, net::usable_cores() - 1, board_.spare_seats()});
  }

  // A part for each thread, with about as many bytes as the others.
  std::vector<std::vector<PlannedAsk>> plan(const Groups& groups) const {
    uint64_t total = 0;
    for (const Sought* key : groups | std::views::values | std::views::join) total += key->asked.most;
    const uint64_t each = total / threads_for(total) + 1;
    std::vector<std::vector<PlannedAsk>> parts(1);
    uint64_t planned = 0;
    for (const auto& [holder, keys] : groups) {
      const std::optional<size_t> way = way_to(holder, keys);
      if (!way) continue;
      for (Sought* key : keys) {
        if (planned >= parts.size() * each) parts.emplace_back();
        std::vector<PlannedAsk>& part = parts.back();
        if (part.empty() || part.back().holder != holder || part.back().keys.size() == kMostAsked)
          part.push_back({holder, *way});
        part.back().keys.push_back(key);
        planned += key->asked.most;
      }
    }
    return parts;
  }

  void ask(Groups& groups) {
    std::erase_if(groups, [this](const auto& group) { return board_.shuns(group.first); });
    const std::vector<std::vector<PlannedAsk>> parts = plan(groups);
    std::list<Courier> couriers;
    for (const auto& part : parts | std::views::drop(1)) couriers.emplace_back(lines_, board_, part);
    ask_here(parts[0]);
    std::vector<PlannedAsk> left;
    for (size_t at = 1; Courier & courier : couriers) {
      if (!courier.finish()) left.insert(left.end(), parts[at].begin(), parts[at].end());
      ++at;
    }
    if (!left.empty()) ask_here(left);
    if (couriers.empty()) return;
    // The threads' asks came in any order, and the order of use decides which end of a prompt goes first.
    for (const auto& [holder, keys] : groups) tell_about(Errand::kTouch, holder, keys);
  }

  void ask_here(std::span<const PlannedAsk> planned) {
    Asks asks(lines_, errand_);
    for (const PlannedAsk& one : planned) asks.send(one.holder, one.device, one.keys);
    asks.finish(board_);
  }

  void tell_about(Errand errand, Head holder, std::span<Sought* const> keys) {
    if (const std::optional<size_t> way = way_to(holder, keys)) tell(lines_, errand, holder, *way, keys);
  }

  Lines& lines_;
  Switchboard& board_;
  const Hints& hints_;
  const Errand errand_;
  const std::span<Sought> keys_;
  std::vector<std::optional<Head>> found_at_;
  Roll roll_;  // empty unless some keeper seemed to be missing from a device
};

}  // namespace

std::vector<std::optional<Head>> inquire(Lines& lines, Switchboard& board, const Hints& hints, Errand errand,
                                         std::span<Sought> keys, std::optional<Head> known_holder) {
  return Inquiry(lines, board, hints, errand, keys).run(known_holder);
}

void doubt_other_holders(Lines& lines, const Hints& hints, std::span<const KeyHash> hashes) {
  std::deque<Sought> keys;
  std::map<std::pair<Head, size_t>, std::vector<Sought*>> groups;  // by holder and device
  for (size_t at = 0; at < hashes.size(); ++at) {
    for (const Head holder : hints.other_holders(at))
      groups[{holder, hints.device(at)}].push_back(&keys.emplace_back(Sought{{hashes[at]}}));
  }
  for (const auto& [way, group] : groups) tell(lines, Errand::kCheckHints, way.first, way.second, group);
}

}  // namespace tenure::cache
