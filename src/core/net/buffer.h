// A queue of bytes that lie side by side. Its memory is not cleared, so room costs nothing until it is used.
#pragma once

#include <algorithm>
#include <memory>

#include "core/base/bytes.h"

namespace tenure::net {

class ByteQueue {
 public:
  ByteView view() const { return {data_.get() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }

  // Room for `size` more bytes. Ends the life of earlier views.
  std::span<std::byte> prepare(size_t size) {
    if (capacity_ - end_ < size) make_room(size);
    return {data_.get() + end_, size};
  }
  void commit(size_t size) { end_ += size; }

  void append(ByteView bytes) {
    // Not ranges::copy, which GCC 12 makes a slow loop of.
    std::copy_n(bytes.data(), bytes.size(), prepare(bytes.size()).data());
    commit(bytes.size());
  }

  // Views stay valid.
  void consume(size_t size) {
    begin_ += size;
    if (empty()) begin_ = end_ = 0;
  }

  bool is_large() const { return capacity_ > kLarge; }
  // Gives back a large buffer that holds little. Ends the life of earlier views.
  void trim() {
    if (!is_large() || size() > kLarge) return;
    ByteQueue smaller;
    if (!empty()) smaller.append(view());
    *this = std::move(smaller);
  }

 private:
  static constexpr size_t kSmallest = 4096;
  static constexpr size_t kLarge = 128 << 10;

  // Moves bytes down only when at least as many were consumed, so that each is moved once on average.
  void make_room(size_t more) {
    const size_t held = size();
    if (held + more <= capacity_ && begin_ >= held) {
      std::memcpy(data_.get(), data_.get() + begin_, held);
    } else {
      capacity_ = std::max(kSmallest, 2 * held + more);
      auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity_);
      std::copy_n(view().data(), held, larger.get());
      data_ = std::move(larger);
    }
    begin_ = 0;
    end_ = held;
  }

  std::unique_ptr<std::byte[]> data_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace tenure::net
