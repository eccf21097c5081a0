// A part of a worker's file, as the device maps it.
//
// Any call on that file may take long, even the one that closes it. So each window has a thread that checks,
// maps and unmaps it, and otherwise sleeps.
#pragma once

#include <memory>

#include "core/base/system.h"
#include "core/net/direct.h"

namespace tenure::server {

class Window {
 public:
  static bool may_open_another();
  // Answers on the board later. It stays mapped until the last copy of the result is gone.
  // Null, with no answer, if it can have no thread.
  static std::shared_ptr<const Window> open(Fd file, std::shared_ptr<net::Board> board, size_t number);

  std::span<std::byte> bytes() const { return is_mapped_ ? bytes_ : std::span<std::byte>(); }
  // Whether its file still has all its pages. The device would pay for those that it touched in a hole.
  bool is_whole() const;

 private:
  explicit Window(Fd file) : file_(std::move(file)) {}
  void live(std::shared_ptr<net::Board> board, size_t number);
  bool map(uint64_t offset, uint64_t size);
  void advise_in_steps(int advice, const std::function<bool()>& goes_on) const;

  Fd file_;
  uint64_t end_ = 0;  // in the file
  Mapping mapping_;
  std::span<std::byte> bytes_;
  std::atomic<bool> is_mapped_ = false;
  std::atomic<bool> is_wanted_ = true;
};

}  // namespace tenure::server
