// A worker's end of one ring's direct requests: the regions that it has offered, and the loans that are out.
#pragma once

#include <bitset>
#include <deque>
#include <optional>

#include "core/base/owning_process.h"
#include "core/base/regions.h"
#include "core/base/unforked_fd.h"
#include "core/net/direct.h"
#include "core/net/pipe.h"
#include "core/runtime/loan.h"
#include "core/runtime/runtime.h"

namespace tenure::net {

class DirectLoans {
 public:
  // REQUIRES: the pipe is a ring, and stays open for as long as this lives.
  DirectLoans(Runtime& runtime, Pipe& pipe);
  ~DirectLoans();

  // Whether the device has mapped all of that memory. It is offered any region that it lacks.
  bool reach(const Loan& loan);
  // The payload for the link's request of that number. Nothing, and the loan is left as it was, if it has to
  // go through the ring.
  std::optional<Bytes> lend(uint64_t request, const Range& range, Loan& loan);
  // Call it with each reply that answers a request, before anybody else hears of that.
  void settle(uint64_t request, ReplyView& reply);
  void revoke(const void* lender);  // as on Link, but the device moves no more of their bytes

 private:
  struct Lent {
    uint64_t request = 0;
    const void* lender = nullptr;  // none once it is revoked
    std::function<void()> on_moved;
    bool is_load = false;
    uint8_t leash = 0;
    uint64_t windows = 0;  // a bit for each that it names
  };

  std::optional<Spot> spot_of(ByteView part);
  bool send_lifeline();
  void offer(ByteView part);
  bool tell(size_t window, const Fd& file) const;
  void withdraw_unwanted();
  void follow_cpu_set();
  void revoke_if(const auto& is_meant);

  Runtime& runtime_;
  const Fd& socket_;
  const std::shared_ptr<Board> board_;
  const OwningProcess process_;
  UnforkedFd lifeline_;
  std::array<std::shared_ptr<SharedRegion>, std::tuple_size_v<decltype(Board::windows)>> windows_;
  // Offered under another CPU set, so that a copy might be out of reach.
  std::bitset<std::tuple_size_v<decltype(Board::windows)>> outdated_;
  Instant reach_holds_until_;
  std::deque<Lent> lent_;
  uint8_t next_leash_ = 0;
  std::optional<Runtime::Timer> next_look_;
};

}  // namespace tenure::net
