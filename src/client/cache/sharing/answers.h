// Reads holders' answers, and puts what they enclose in an asker's buffers. It trusts no number in them.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "client/cache/index.h"
#include "client/cache/sharing/notes.h"
#include "client/cache/value_mover.h"

namespace tenure::cache {

// One key of an ask, and what has become of it.
struct Sought {
  AskedKey asked;
  std::span<const std::span<std::byte>> parts;  // with room for `asked.most`

  std::optional<Finding> finding;  // kEnclosed: the parts hold the whole value
  std::optional<Head> heir;        // to which it is being given
  bool was_cut = false;            // its letter, as when the holder wants the blocks for an heir
  uint64_t size = 0;
  uint64_t digest = 0;
  uint64_t announced = 0;  // bytes
  uint64_t witnesses = 0;  // a bit for each device that has passed on a finding
};

class Answers {
 public:
  using Load = ValueMover<std::byte>::Value;
  // The run by which a range of that device is loaded.
  using RunOf = std::function<PermitRun(size_t device, const Range&)>;

  Answers(uint64_t largest_value, RunOf run_of) : largest_value_(largest_value), run_of_(std::move(run_of)) {}

  void expect(uint64_t ticket, Head holder, Errand errand, std::span<Sought* const> keys);
  void take(size_t device, const Delivery& delivery, ByteView bytes);
  void give_up(uint64_t ticket);
  // Gives up on the rest, has `move` load what passes stand for, and zeroes what has arrived of every value
  // that is not whole. Returns the holders that have not said all that they were asked.
  std::vector<Head> finish(absl::FunctionRef<void(std::span<Load>)> move);

  bool are_complete() const { return open_ == 0; }

 private:
  struct Expected {
    Head holder{};
    Errand errand{};
    std::vector<Sought*> keys;
  };
  using Stretches = std::vector<std::pair<uint64_t, PermitRun>>;  // each after its offset

  // False if the letter is lost, or makes no sense.
  bool take_letter(size_t device, const Expected& ask, const Delivery& delivery, ByteView bytes);
  void take_finding(size_t device, Sought& key, const AnswerPart& part);
  bool take_enclosure(size_t device, Sought& key, const AnswerPart& part, Delivery::Part kind,
                      ByteView& enclosed);
  void settle(Sought& key, Finding finding);

  const uint64_t largest_value_;
  const RunOf run_of_;
  std::map<uint64_t, Expected> asks_;  // by ticket
  std::map<const Sought*, Stretches> stretches_;
  size_t open_ = 0;  // keys with no finding
};

}  // namespace tenure::cache
