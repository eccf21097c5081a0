#include "bench/bare/store.h"

namespace tenure::bench {
namespace {

class Copies : public Store {
 public:
  explicit Copies(std::span<std::byte> memory) : memory_(memory) {}

  void move(Direction direction, std::span<const Piece> pieces) override {
    for (const auto& [address, bytes] : pieces) {
      direction == Direction::kWrite ? std::memcpy(&memory_[address], bytes.data(), bytes.size())
                                     : std::memcpy(bytes.data(), &memory_[address], bytes.size());
    }
  }

 private:
  const std::span<std::byte> memory_;
};

}  // namespace

std::unique_ptr<Store> open_copies(std::span<std::byte> memory) { return std::make_unique<Copies>(memory); }

}  // namespace tenure::bench
