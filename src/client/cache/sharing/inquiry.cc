#include "client/cache/sharing/inquiry.h"

#include <thread>

#include "client/cache/sharing/asks.h"
#include "client/cache/sharing/canvass.h"

namespace tenure::cache {
namespace {

constexpr Duration kShortestPause = 500us;
constexpr Duration kLongestPause = 20ms;
constexpr size_t kMostLeads = kMaxHeads;  // or keepers that named each other would be asked without end

class Inquiry {
 public:
  Inquiry(Lines& lines, Switchboard& board, const Hints& hints, Errand errand, std::span<Sought> keys)
      : lines_(lines), board_(board), hints_(hints), errand_(errand), keys_(keys), found_at_(keys.size()) {}

  std::vector<std::optional<Head>> run(bool asks_own_keeper) {
    std::vector<Lead> leads;
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (!keys_[at].finding) leads.push_back({at, hints_.other_holders(at)});
    }
    if (!leads.empty() && board_.hint_moves().may_lack_a_keeper(hints_)) {
      roll_ = load_roll(lines_);
      if (roll_.is_whole) board_.hint_moves().note_keepers(roll_.others);
    }
    guess_from_neighbours(leads);
    for (Lead& lead : leads) {
      if (asks_own_keeper) lead.holders.insert(lead.holders.begin(), lines_.head());
    }
    bool has_reloaded = false;
    for (bool asks_again = true; asks_again && !leads.empty();) {
      const DeviceSet prompt = lines_.prompt();
      for (Lead& lead : leads) {
        lead.asked = 0;
        lead.heir.reset();
      }
      follow(leads);
      for (Lead& lead : leads) lead.known = lead.holders.size();
      ask_around(leads);
      follow(leads);
      asks_again = lines_.has_lost_any(prompt);  // and perhaps an ask with it
      // An heir that is drained too may have passed it on since it answered.
      asks_again |= std::ranges::any_of(
          leads, [](const Lead& lead) { return lead.has_left && lead.holders.size() > lead.known; });
      asks_again |=
          std::ranges::any_of(leads, [](const Lead& lead) { return lead.heir.has_value(); }) && pause();
      asks_again = asks_again || (!std::exchange(has_reloaded, true) && reload_hints(leads));
    }
    return std::move(found_at_);
  }

 private:
  // A key that is yet to be found.
  struct Lead {
    size_t key = 0;
    Holders holders;
    size_t asked = 0;          // of those
    size_t known = 0;          // before all members were last asked
    bool has_left = false;     // a host that its hint names, so an heir may just have taken it
    std::optional<Head> heir;  // that has answered, and is yet to adopt it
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
      const auto has_come = [this](const Lead& lead) { return keys_[lead.key].finding >= Finding::kThere; };
      const auto was_cut = [this](const Lead& lead) { return keys_[lead.key].was_cut; };
      if (std::ranges::any_of(leads, has_come)) stuck_since_.reset();
      const bool asks_for_cut = std::ranges::any_of(leads, was_cut) && pause();
      Groups wrong_hints;
      for (Lead& lead : leads) {
        const Sought& key = keys_[lead.key];
        const std::optional<Finding> finding = key.finding;
        if (lead.heir && board_.shuns(*lead.heir)) lead.heir.reset();
        if (!finding) continue;
        const Head holder = lead.holders[lead.asked - 1];
        if (holder == lead.heir && finding != Finding::kAbsent) lead.heir.reset();
        if (finding >= Finding::kThere) {
          found_at_[lead.key] = holder;
        } else if (key.heir) {
          // After the giver, which says "absent" only once the heir has it.
          if (std::ranges::count(std::span(lead.holders).subspan(lead.asked), *key.heir) == 0 &&
              lead.holders.size() < kMostLeads)
            lead.holders.push_back(*key.heir);
          lead.heir = key.heir;
        } else if (key.was_cut && asks_for_cut) {
          --lead.asked;
        } else if (finding == Finding::kAbsent && hints_.names(lead.key, holder)) {
          wrong_hints[holder].push_back(&keys_[lead.key]);
          lead.has_left = true;
        }
      }
      for (const auto& [holder, keys] : wrong_hints) tell_about(Errand::kCheckHints, holder, keys);
      std::erase_if(leads, [this](const Lead& lead) { return found_at_[lead.key].has_value(); });
    }
  }

  // A holder that gave no answer may have passed the value on, and ended, since the hints were loaded. True
  // if they now name another.
  bool reload_hints(std::span<Lead> leads) {
    std::vector<Lead*> unanswered;
    std::vector<KeyHash> hashes;
    for (Lead& lead : leads) {
      if (lead.has_left || hints_.other_holders(lead.key).empty()) continue;
      unanswered.push_back(&lead);
      hashes.push_back(keys_[lead.key].asked.hash);
    }
    if (hashes.empty() || lines_.is_interrupted()) return false;
    const Hints fresh(lines_, hashes);
    lines_.wait();
    bool is_news = false;
    for (size_t at = 0; Lead * lead : unanswered) {
      for (const Head holder : fresh.other_holders(at++)) {
        if (std::ranges::count(lead->holders, holder) > 0) continue;
        lead->holders.push_back(holder);
        is_news = true;
      }
    }
    return is_news;
  }

  // Before it asks again. False once no value has come for the call's timeout.
  bool pause() {
    const Instant now = lines_.loop().now();
    const Duration waited = now - stuck_since_.value_or(now);
    stuck_since_ = now - waited;
    if (waited > lines_.waits().timeout || lines_.is_interrupted()) return false;
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 4, kShortestPause, kLongestPause));
    return true;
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
      if (lead.heir) continue;
      if (may_be_moving || lead.has_left || hints_.may_omit_any(lead.key, roll_.others)) {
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

  void ask(const Groups& groups) {
    Asks asks(lines_, errand_);
    for (const auto& [holder, keys] : groups) {
      const std::optional<size_t> way = board_.shuns(holder) ? std::nullopt : way_to(holder, keys);
      if (way) asks.send(holder, *way, keys);
    }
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
  std::optional<Instant> stuck_since_;
  Roll roll_;  // empty unless some keeper seemed to be missing from a device
};

}  // namespace

std::vector<std::optional<Head>> inquire(Lines& lines, Switchboard& board, const Hints& hints, Errand errand,
                                         std::span<Sought> keys, bool asks_own_keeper) {
  return Inquiry(lines, board, hints, errand, keys).run(asks_own_keeper);
}

}  // namespace tenure::cache
