// What the replay knows of a head's incarnations, or of a slot's epochs.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tenure::audit {

class TenancyState {
 public:
  static TenancyState vacant() {
    TenancyState tenancy;
    tenancy.state_ = kFenced;
    return tenancy;
  }

  uint64_t number() const { return number_; }
  bool is_unknown() const { return state_ == kUnknown; }
  bool is_live() const { return state_ == kLive; }
  bool is_live(uint64_t number) const { return is_live() && number == number_; }

  // Whether `number` may act. The first that does so for an unknown tenancy is taken to be the live one.
  bool acts(uint64_t number) {
    if (is_unknown() && number > number_) begin(number);
    return is_live(number);
  }

  bool may_begin(uint64_t number) const { return !is_live() && number > number_; }
  void begin(uint64_t number) {
    number_ = number;
    state_ = kLive;
  }

  bool may_have_begun(uint64_t number) const { return is_unknown() || number <= number_; }
  // A fence may be a late repeat, so it does not show that an unknown tenancy has no live successor.
  void fence(uint64_t number) {
    if (is_live(number)) state_ = kFenced;
    if (is_unknown()) number_ = std::max(number_, number);
  }

 private:
  enum State : uint8_t { kUnknown, kLive, kFenced };

  uint64_t number_ = 0;  // while unknown: the highest that is known to be fenced
  State state_ = kUnknown;
};

}  // namespace tenure::audit
