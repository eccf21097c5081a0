#include "client/cache/sharing/inquiry.h"

#include "client/cache/sharing/asks.h"

namespace tenure::cache {
namespace {

class Inquiry {
 public:
  Inquiry(Lines& lines, Hints& hints, Errand errand, std::span<Sought> keys)
      : lines_(lines), hints_(hints), keys_(keys), asks_(lines, errand) {}

  void run(Switchboard& board, std::optional<Head> known_holder) {
    for (const auto& [holder, keys] : by_holder(known_holder)) {
      if (board.shuns(holder)) continue;
      for (size_t first = 0; first < keys.size(); first += kMostAsked)
        ask(holder, std::span(keys).subspan(first, std::min(kMostAsked, keys.size() - first)));
    }
    asks_.finish(board);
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

  void ask(Head holder, std::span<Sought* const> keys) {
    const auto via = std::ranges::find_if(
        keys, [&](Sought* key) { return asks_.prompt().test(hints_.device(place_of(key))); });
    if (via == keys.end()) return;
    const size_t device = hints_.device(place_of(*via));
    asks_.send(holder, device, keys, [this, holder, device] { note_absence(holder, device); });
  }

  // If its keeper listens there again, it publishes that device's hints again.
  void note_absence(Head holder, size_t device) {
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (hints_.device(at) == device && hints_.holder(at) == holder) wrong_hints_.push_back(at);
    }
  }

  Lines& lines_;
  Hints& hints_;
  const std::span<Sought> keys_;
  Asks asks_;
  std::vector<size_t> wrong_hints_;
};

}  // namespace

void inquire(Lines& lines, Switchboard& board, Hints& hints, Errand errand, std::span<Sought> keys,
             std::optional<Head> known_holder) {
  if (!keys.empty()) Inquiry(lines, hints, errand, keys).run(board, known_holder);
}

}  // namespace tenure::cache
