// Runs a workload on a Store. Each worker has a fixed part of the pool, and grants its own claims from that.
#include <deque>
#include <numeric>
#include <thread>

#include "bench/bare/store.h"
#include "bench/client.h"
#include "bench/demand.h"
#include "core/base/system.h"

namespace tenure::bench {
namespace {

class StoreClient : public TargetClient {
 public:
  explicit StoreClient(const WorkerJob& job) {
    const std::vector<PoolBlock> starts = fixed_parts(job.workload);
    free_.resize(starts[job.worker + 1] - starts[job.worker]);
    std::iota(free_.rbegin(), free_.rend(), job.target == Target::kCopy ? 0 : starts[job.worker]);
    if (job.target == Target::kCopy) memory_ = Mapping(free_.size() * kBlockBytes);
    store_ = open_stripes(job.stripes, [&] {
      if (job.target == Target::kCopy) return open_copies(memory_.bytes());
      return job.target == Target::kSockets ? open_socket(job.address, job.encrypt)
                                            : open_valkey(job.address);
    });
  }

  void reserve(size_t claims) override { claims_.resize(claims); }

  void claim(ClaimId id, ClaimRequest request) override {
    if (request.blocks > free_.size()) return answer(id, false, Outcome::kRefused);
    const auto taken = std::span(free_).last(request.blocks);
    claims_[id].assign(taken.rbegin(), taken.rend());
    free_.resize(free_.size() - taken.size());
    grant_at_once(id);
  }

  void replace(ClaimId id, ClaimRequest request, const NextVictim& next) override {
    while (request.blocks > free_.size()) {
      const std::optional<ClaimId> victim = next();
      if (!victim) break;
      drop(*victim);
    }
    claim(id, request);
  }

  void release(ClaimId id, BlockCount /*blocks*/) override {
    drop(id);
    answer(id, false, Outcome::kDone);
  }

  void drop(ClaimId id) override {
    free_.insert(free_.end(), claims_[id].rbegin(), claims_[id].rend());
    claims_[id].clear();
  }

  void write(ClaimId id, AccessId access, uint64_t offset, ByteView data, Duration timeout) override {
    queue_.push_back({Direction::kWrite,
                      id,
                      access,
                      offset,
                      {const_cast<std::byte*>(data.data()), data.size()},
                      now() + timeout});
  }

  void read(ClaimId id, AccessId access, uint64_t offset, std::span<std::byte> into,
            Duration timeout) override {
    queue_.push_back({Direction::kRead, id, access, offset, into, now() + timeout});
  }

  // It moves one, oldest first. So that overload wastes no work, it begins none that has little time left.
  void poll(Instant until) override {
    for (; !queue_.empty() && queue_.front().deadline - now() < kGoodWithin / 2; queue_.pop_front()) {
      answer(queue_.front().access, true, Outcome::kBusy);
    }
    if (!answers().empty()) return;
    if (queue_.empty()) return std::this_thread::sleep_until(until);
    const Transfer& next = queue_.front();
    std::vector<Piece> pieces;
    for (size_t done = 0; done < next.bytes.size(); done += kBlockBytes) {
      pieces.push_back({claims_[next.claim][(next.offset + done) / kBlockBytes] * kBlockBytes,
                        next.bytes.subspan(done, std::min<size_t>(next.bytes.size() - done, kBlockBytes))});
    }
    store_->move(next.direction, pieces);
    answer(next.access, true, Outcome::kDone);
    queue_.pop_front();
  }

  bool keeps_data() const override { return true; }

 private:
  struct Transfer {
    Direction direction{};
    ClaimId claim = 0;
    AccessId access = 0;
    uint64_t offset = 0;
    std::span<std::byte> bytes;
    Instant deadline;
  };

  Mapping memory_;  // for copies
  std::unique_ptr<Store> store_;
  std::vector<PoolBlock> free_;  // the next is last
  std::vector<std::vector<PoolBlock>> claims_;
  std::deque<Transfer> queue_;
};

}  // namespace

std::unique_ptr<TargetClient> connect_store(const WorkerJob& job) {
  return std::make_unique<StoreClient>(job);
}

}  // namespace tenure::bench
