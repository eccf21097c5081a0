// `value_mover c++|c|cache|holder|asker DIR MEMORY_FD`: see mover.h. It uses only the installed headers, so
// that it builds with earlier releases too.
#include <algorithm>

#include "mover.h"
#include "tenure/cache.h"
#include "tenure/tenure_c.h"

namespace tenure::speed {
namespace {

uint64_t blocks_for(size_t size) { return (size + kBlockSize - 1) / kBlockSize; }

// Each value gets a new claim, so that its write is the first, as an insert's is.
class CppMover : public Mover {
 public:
  explicit CppMover(const char* directory) : worker_(connect({.directory = directory, .head = 0})) {}

  void prepare(size_t size, size_t count) override {
    worker_.release_many(claims_);
    claims_.clear();
    while (claims_.size() < count) claims_.push_back(worker_.claim({.blocks = blocks_for(size)}));
  }
  void write(size_t index, std::span<std::byte> value) override { claims_[index].write(0, value); }
  void read(size_t index, std::span<std::byte> value) override { claims_[index].read(0, value); }

 private:
  Worker worker_;
  std::vector<Claim> claims_;
};

class CMover : public Mover {
 public:
  explicit CMover(const char* directory) {
    require(tenure_connect_head(directory, 0, "", kTimeout, &worker_));
  }
  ~CMover() override {
    for (tenure_claim* claim : claims_) tenure_claim_free(claim);
    tenure_worker_close(worker_, kTimeout);
  }

  void prepare(size_t size, size_t count) override {
    require(tenure_worker_release_many(worker_, claims_.data(), claims_.size(), kTimeout, nullptr));
    for (tenure_claim* claim : claims_) tenure_claim_free(claim);
    claims_.assign(count, nullptr);
    for (tenure_claim*& claim : claims_) {
      require(tenure_worker_claim(worker_, blocks_for(size), false, kTimeout, &claim));
    }
  }
  void write(size_t index, std::span<std::byte> value) override {
    require(tenure_claim_write(claims_[index], 0, value.data(), value.size(), kTimeout));
  }
  void read(size_t index, std::span<std::byte> value) override {
    require(tenure_claim_read(claims_[index], 0, value.data(), value.size(), kTimeout));
  }

 private:
  static constexpr int64_t kTimeout = TENURE_DEFAULT_TIMEOUT;

  static void require(tenure_status status) {
    if (status != TENURE_OK) throw std::runtime_error(tenure_last_error());
  }

  ::tenure_worker* worker_ = nullptr;
  std::vector<tenure_claim*> claims_;
};

class CacheMover : public Mover {
 public:
  explicit CacheMover(const char* directory)
      : cache_({.directory = directory, .head = 0, .name_space = "c++", .timeout = kDefaultTimeout}) {}

  // Later passes replace values, as in a cache that has stopped growing.
  void prepare(size_t size, size_t /*count*/) override {
    if (std::exchange(size_, size) != size) cache_.clear();
  }
  uint64_t helper_pid() override {
    const std::optional<CacheStats> stats = cache_.stats();
    if (!stats) throw std::runtime_error("the cache has no keeper");
    return stats->keeper_pid;
  }
  void write(size_t index, std::span<std::byte> value) override {
    if (!cache_.set(std::to_string(index), value)) throw std::runtime_error("a set failed");
  }
  void read(size_t index, std::span<std::byte> value) override {
    if (!cache_.get_into(std::to_string(index), value)) throw std::runtime_error("a get missed");
  }

 private:
  Cache cache_;
  size_t size_ = 0;
};

// Of a shared cache. The holder's host has the values.
class MemberMover : public Mover {
 public:
  MemberMover(const char* directory, unsigned head)
      : cache_({.directory = directory,
                .head = head,
                .name_space = "c++",
                .timeout = kDefaultTimeout,
                .shared = true}) {}

  void write(size_t index, std::span<std::byte> value) override {
    if (!cache_.set(std::to_string(index), value)) throw std::runtime_error("a set failed");
  }
  void read(size_t index, std::span<std::byte> value) override { read_many(index, value.size(), value); }
  void read_many(size_t first, size_t size, std::span<std::byte> values) override {
    std::vector<CacheGet> gets(values.size() / size);
    std::vector<std::string> keys(gets.size());
    std::vector<std::span<std::byte>> rooms(gets.size());
    for (size_t at = 0; at < gets.size(); ++at) {
      keys[at] = std::to_string(first + at);
      rooms[at] = values.subspan(at * size, size);
      gets[at] = {.key = keys[at], .parts = {&rooms[at], 1}};
    }
    cache_.get_many(gets);
    if (!std::ranges::all_of(gets, &CacheGet::loaded)) throw std::runtime_error("a get missed");
  }

 private:
  Cache cache_;
};

}  // namespace
}  // namespace tenure::speed

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const std::string_view way = argv[1];
  const int memory = std::stoi(argv[3]);
  if (way == "c++") tenure::speed::CppMover(argv[2]).obey(memory);
  if (way == "c") tenure::speed::CMover(argv[2]).obey(memory);
  if (way == "cache") tenure::speed::CacheMover(argv[2]).obey(memory);
  if (way == "holder" || way == "asker")
    tenure::speed::MemberMover(argv[2], way == "asker" ? 1 : 0).obey(memory);
}
