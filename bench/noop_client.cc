// Makes no call at all, so its figures are the generator's own lateness.
#include <thread>

#include "bench/client.h"

namespace tenure::bench {
namespace {

class NoopClient : public TargetClient {
 public:
  void claim(ClaimId id, ClaimRequest /*request*/) override { grant_at_once(id); }
  void release(ClaimId id, BlockCount /*blocks*/) override { answer(id, false, Outcome::kDone); }
  void write(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, ByteView /*data*/,
             Duration /*timeout*/) override {
    answer(access, true, Outcome::kDone);
  }
  void read(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, std::span<std::byte> /*into*/,
            Duration /*timeout*/) override {
    answer(access, true, Outcome::kDone);
  }
  void poll(Instant until) override {
    if (answers().empty()) std::this_thread::sleep_until(until);
  }
};

}  // namespace

std::unique_ptr<TargetClient> connect_noop(const WorkerJob& /*job*/) {
  return std::make_unique<NoopClient>();
}

}  // namespace tenure::bench
