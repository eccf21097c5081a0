#include "client/cache/sharing/inquiry.h"

namespace tenure::cache {
namespace {

class Inquiry : private Lines::Reader {
 public:
  Inquiry(Lines& lines, Hints& hints, Errand errand, std::span<Sought> keys)
      : lines_(lines), hints_(hints), errand_(errand), keys_(keys), answers_(lines.pool_bytes()) {
    lines_.set_reader(this);
  }
  Inquiry(const Inquiry&) = delete;
  ~Inquiry() override {
    lines_.set_reader(nullptr);
    lines_.forget(this);
  }

  void run(Switchboard& board, std::optional<Head> known_holder) {
    for (const auto& [holder, keys] : by_holder(known_holder)) {
      if (board.shuns(holder)) continue;
      for (size_t first = 0; first < keys.size(); first += kMostAsked)
        ask(holder, std::span(keys).subspan(first, std::min(kMostAsked, keys.size() - first)));
    }
    while (!answers_.are_complete() && lines_.wait_for_letters(answers_.await_bytes())) continue;
    const bool devices_are_prompt = !answers_.await_bytes() && (prompt_ & ~lines_.prompt()).none();
    for (const Head silent : answers_.finish()) {
      if (devices_are_prompt && !lines_.is_interrupted()) board.shun(silent);
    }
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
    const auto via =
        std::ranges::find_if(keys, [&](Sought* key) { return prompt_[hints_.device(place_of(key))]; });
    if (via == keys.end()) return;
    const size_t device = hints_.device(place_of(*via));
    Bytes note = copy_of(bytes_of(Ask{errand_, prompt_.to_ullong()}));
    for (const Sought* key : keys) append(note, bytes_of(key->asked));
    const uint64_t ticket = lines_.loop().random();
    answers_.expect(ticket, holder, errand_, keys);
    lines_.send(device, Op::kLetter, write_letter({.ticket = ticket, .to = {holder, kKeepersBox}}, note),
                this, [this, ticket, holder, device](const ReplyView& reply) {
                  if (reply.status != Status::kOk) answers_.give_up(ticket);
                  if (reply.status == Status::kMismatch) note_absence(holder, device);
                });
  }

  // If its keeper listens there again, it publishes that device's hints again.
  void note_absence(Head holder, size_t device) {
    for (size_t at = 0; at < keys_.size(); ++at) {
      if (hints_.device(at) == device && hints_.holder(at) == holder) wrong_hints_.push_back(at);
    }
  }

  void on_delivery(size_t device, const Delivery& delivery, ByteView bytes) override {
    answers_.take(device, delivery, bytes);
  }
  void on_break(size_t device) override { answers_.cut_short(device); }

  Lines& lines_;
  Hints& hints_;
  const Errand errand_;
  const std::span<Sought> keys_;
  const DeviceSet prompt_ = lines_.prompt();
  Answers answers_;
  std::vector<size_t> wrong_hints_;
};

}  // namespace

void inquire(Lines& lines, Switchboard& board, Hints& hints, Errand errand, std::span<Sought> keys,
             std::optional<Head> known_holder) {
  if (!keys.empty()) Inquiry(lines, hints, errand, keys).run(board, known_holder);
}

}  // namespace tenure::cache
