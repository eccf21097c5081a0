// Reads holders' answers into an asker's buffers. It trusts no number in them.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "client/cache/digest.h"
#include "client/cache/sharing/notes.h"

namespace tenure::cache {

// One key of an ask, and what has become of it.
struct Sought {
  AskedKey asked;
  std::span<const std::span<std::byte>> parts;  // with room for `asked.most`

  std::optional<Finding> finding;  // kEnclosed: the parts hold the whole value
  uint64_t size = 0;
  uint64_t digest = 0;
  uint64_t announced = 0;  // bytes
  uint64_t arrived = 0;
  uint64_t witnesses = 0;  // a bit for each device that has passed on a finding
};

class Answers {
 public:
  explicit Answers(uint64_t largest_value) : largest_value_(largest_value) {}

  void expect(uint64_t ticket, Head holder, Errand errand, std::span<Sought* const> keys);
  void take(size_t device, const Delivery& delivery, ByteView bytes);
  // No more will come of the letter that is arriving through that device.
  void cut_short(size_t device);
  void give_up(uint64_t ticket);
  // Gives up on the rest, and zeroes what has arrived of every value that is not whole. Returns the holders
  // that have not said all that they were asked.
  std::vector<Head> finish();

  bool are_complete() const { return open_ == 0; }
  // Whether a letter has begun, so that the wait is for a device and not for a holder.
  bool await_bytes() const { return !arriving_.empty(); }

 private:
  struct Expected {
    Head holder{};
    Errand errand{};
    std::vector<Sought*> keys;
  };
  struct Stretch {
    Sought* key = nullptr;
    uint64_t offset = 0;
    uint64_t length = 0;
  };
  struct Arriving {
    uint64_t ticket = 0;
    std::deque<Stretch> stretches;
  };

  // These two return false if the letter makes no sense.
  bool take_note(size_t device, const Expected& ask, const Delivery& delivery, ByteView note);
  bool take_bytes(size_t device, uint64_t ticket, ByteView bytes);
  Digest<std::byte>& digest_for(const Sought& key);
  void check_if_whole(Sought& key);
  void settle(Sought& key, Finding finding);

  const uint64_t largest_value_;
  std::map<uint64_t, Expected> asks_;    // by ticket
  std::map<size_t, Arriving> arriving_;  // by device
  std::map<const Sought*, Digest<std::byte>> digests_;
  size_t open_ = 0;  // keys with no finding
};

}  // namespace tenure::cache
