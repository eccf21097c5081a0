// A value that the web thread needs from a disk, which may hang while the probes must still be answered.
#pragma once

#include "core/net/side_thread.h"

namespace tenure::monitor {

template <typename Value>
class FromDisk {
 public:
  // `read` runs on a side thread, and must not throw.
  FromDisk(net::Loop& loop, std::function<Value()> read) : loop_(loop), read_(std::move(read)), disk_(loop) {}

  // A fresh reading, or if that is slow the last one.
  Task<Value> latest() {
    if (!reading_.running()) reading_ = refresh();
    while (reading_.running() && disk_.busy_for() < kPatience) co_await sleep(loop_, 1ms);
    co_return value_;
  }

 private:
  static constexpr Duration kPatience = 1s;

  Task<> refresh() {
    Task<Value> job = disk_.run(read_);
    value_ = co_await job;
  }

  net::Loop& loop_;
  const std::function<Value()> read_;
  Value value_{};
  net::SideThread disk_;
  Task<> reading_;
};

}  // namespace tenure::monitor
