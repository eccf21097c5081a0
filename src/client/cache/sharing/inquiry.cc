#include "client/cache/sharing/inquiry.h"

#include <ranges>

#include "client/cache/sharing/asks.h"
#include "client/cache/sharing/courier.h"
#include "core/net/poller.h"

namespace tenure::cache {
namespace {

constexpr uint64_t kLeastForThread = 4 << 20;

class Inquiry {
 public:
  Inquiry(Lines& lines, Hints& hints, Errand errand, std::span<Sought> keys)
      : lines_(lines), hints_(hints), errand_(errand), keys_(keys) {}

  void run(Switchboard& board, std::optional<Head> known_holder) {
    const std::vector<std::vector<PlannedAsk>> parts = plan(board, known_holder);
    std::list<Courier> couriers;
    for (const auto& part : parts | std::views::drop(1)) couriers.emplace_back(lines_, board, part);
    ask(board, parts[0]);
    std::vector<PlannedAsk> left;
    for (size_t at = 1; Courier & courier : couriers) {
      if (!courier.finish()) left.insert(left.end(), parts[at].begin(), parts[at].end());
      ++at;
    }
    if (!left.empty()) ask(board, left);
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (keys_[at].finding == Finding::kAbsent && other_holder(at) && !known_holder)
        wrong_hints_.push_back(at);
      const bool may_exist = other_holder(at) || !hints_.is_loaded(at);
      if (!keys_[at].finding) keys_[at].finding = may_exist ? Finding::kOutOfReach : Finding::kAbsent;
    }
    hints_.clear(wrong_hints_);
  }

 private:
  std::optional<Head> other_holder(size_t key) const {
    const std::optional<Head> holder = hints_.holder(key);
    return holder == lines_.head() ? std::nullopt : holder;
  }

  // A prompt's pages are set together, so a key that has lost its hint is likely to lie with its neighbour.
  std::map<Head, std::vector<Sought*>> by_holder(std::optional<Head> known) const {
    std::map<Head, std::vector<Sought*>> groups;
    std::optional<Head> neighbours = known;
    for (size_t at = 0; at < keys_.size() && !neighbours; ++at) neighbours = other_holder(at);
    for (size_t at = 0; at < keys_.size() && neighbours; ++at) {
      const Head holder = known.value_or(other_holder(at).value_or(*neighbours));
      groups[holder].push_back(&keys_[at]);
      neighbours = holder;
    }
    return groups;
  }

  size_t place_of(const Sought* key) const { return key - keys_.data(); }

  size_t threads_for(uint64_t bytes, Switchboard& board) const {
    if (errand_ != Errand::kGet || bytes < 2 * kLeastForThread) return 1;
    return 1 +
           std::min<uint64_t>({bytes / kLeastForThread - 1, net::usable_cores() - 1, board.spare_seats()});
  }

  // A part for each thread, with about as many bytes as the others.
  std::vector<std::vector<PlannedAsk>> plan(Switchboard& board, std::optional<Head> known_holder) const {
    std::map<Head, std::vector<Sought*>> groups = by_holder(known_holder);
    std::erase_if(groups, [&](const auto& group) { return board.shuns(group.first); });
    uint64_t total = 0;
    for (const Sought* key : groups | std::views::values | std::views::join) total += key->asked.most;
    const uint64_t each = total / threads_for(total, board) + 1;
    std::vector<std::vector<PlannedAsk>> parts(1);
    uint64_t planned = 0;
    for (const auto& [holder, keys] : groups) {
      const DeviceSet prompt = lines_.prompt();
      const auto via =
          std::ranges::find_if(keys, [&](Sought* key) { return prompt[hints_.device(place_of(key))]; });
      for (Sought* key : via == keys.end() ? std::span<Sought* const>() : keys) {
        if (planned >= parts.size() * each) parts.emplace_back();
        std::vector<PlannedAsk>& part = parts.back();
        if (part.empty() || part.back().holder != holder || part.back().keys.size() == kMostAsked)
          part.push_back({holder, hints_.device(place_of(*via))});
        part.back().keys.push_back(key);
        planned += key->asked.most;
      }
    }
    return parts;
  }

  void ask(Switchboard& board, std::span<const PlannedAsk> planned) {
    Asks asks(lines_, errand_);
    for (const PlannedAsk& one : planned)
      asks.send(one.holder, one.device, one.keys, [this, &one] { note_absence(one.holder, one.device); });
    asks.finish(board);
  }

  // If its keeper listens there again, it publishes that device's hints again.
  void note_absence(Head holder, size_t device) {
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (hints_.device(at) == device && hints_.holder(at) == holder) wrong_hints_.push_back(at);
    }
  }

  Lines& lines_;
  Hints& hints_;
  const Errand errand_;
  const std::span<Sought> keys_;
  std::vector<size_t> wrong_hints_;
};

}  // namespace

void inquire(Lines& lines, Switchboard& board, Hints& hints, Errand errand, std::span<Sought> keys,
             std::optional<Head> known_holder) {
  if (!keys.empty()) Inquiry(lines, hints, errand, keys).run(board, known_holder);
}

}  // namespace tenure::cache
