// Two byte queues in memory that a client and a device share, one for each direction.
//
// The peer may write anything there at any time. So each side keeps its own positions to itself, checks the
// peer's before it uses them, and copies bytes out before anyone looks at them.
#pragma once

#include <atomic>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure::net {

class Ring {
 public:
  enum class Side : uint8_t { kClient, kDevice };

  // What one side tells the other. Each word has cache lines to itself.
  struct Signals {
    alignas(128) std::atomic<uint64_t> written;  // bytes ever
    alignas(128) std::atomic<uint64_t> read;
    // kData and kRoom: it sleeps, and wants the doorbell for these.
    alignas(128) std::atomic<uint32_t> awaits;
  };
  static constexpr uint32_t kData = 1;
  static constexpr uint32_t kRoom = 2;
  static constexpr size_t kHeaderBytes = 4096;  // the client's Signals, then the device's

  // Tells whether the peer has moved. It may outlive the ring, and needs no lock that guards it.
  class Probe {
   public:
    bool fired() const { return peer_->written != read_ || (stuck_ && peer_->read != peer_read_); }

   private:
    friend class Ring;
    std::shared_ptr<const Signals> peer_;
    uint64_t read_ = 0;
    uint64_t peer_read_ = 0;
    bool stuck_ = false;
  };

  // Fresh memory whose size nobody can change. `capacity`, of each queue, is a power of two.
  static Fd make_memory(size_t capacity);
  // Throws std::system_error unless the memory is like that.
  Ring(const Fd& memory, Side side);

  size_t capacity() const { return capacity_; }
  bool corrupt() const { return corrupt_; }  // the peer's positions made no sense, and nothing moves any more

  // Each returns how many bytes it moved, and rings `doorbell`, a socket, if the peer sleeps for them.
  size_t read(std::span<std::byte> room, const Fd& doorbell);
  size_t write(ByteView bytes, const Fd& doorbell);

  bool has_data() const { return peer_->written != read_; }
  // Whether data has come, if `for_data`, or a write that fell short could go on.
  bool has_news(bool for_data) const {
    return (for_data && has_data()) || (stuck_ && peer_->read != peer_read_);
  }
  Probe probe() const;

  // Asks for the doorbell when there is news. False if there is already.
  bool doze(bool for_data);
  void rouse();

 private:
  void tell(uint32_t news, const Fd& doorbell);

  std::shared_ptr<Mapping> mapping_;
  size_t capacity_ = 0;
  Signals* own_ = nullptr;
  Signals* peer_ = nullptr;
  std::byte* outgoing_ = nullptr;
  const std::byte* incoming_ = nullptr;

  uint64_t written_ = 0;
  uint64_t read_ = 0;
  uint64_t peer_read_ = 0;  // as last seen
  bool stuck_ = false;      // the last write fell short
  bool dozing_ = false;
  bool corrupt_ = false;
};

}  // namespace tenure::net
