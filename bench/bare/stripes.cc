#include <algorithm>
#include <barrier>
#include <thread>

#include "bench/bare/store.h"

namespace tenure::bench {
namespace {

constexpr size_t kLeastStriped = 1 << 20;  // below this, waking the threads costs more than they save

class Stripes : public Store {
 public:
  Stripes(unsigned count, const std::function<std::unique_ptr<Store>()>& open)
      : stripes_(count), turn_(count) {
    for (Stripe& stripe : stripes_) stripe.store = open();
    for (Stripe& stripe : std::span(stripes_).subspan(1)) {
      threads_.emplace_back([this, &stripe] {
        while (take_turn(stripe)) continue;
      });
    }
  }

  ~Stripes() override {
    closing_ = true;
    turn_.arrive_and_wait();
  }

  void move(Direction direction, std::span<const Piece> pieces) override {
    size_t total = 0;
    for (const Piece& piece : pieces) total += piece.bytes.size();
    if (total < kLeastStriped) return stripes_[0].store->move(direction, pieces);
    direction_ = direction;
    divide(pieces, (total + stripes_.size() - 1) / stripes_.size());
    take_turn(stripes_[0]);
    for (const Stripe& stripe : stripes_) {
      if (stripe.error) std::rethrow_exception(stripe.error);
    }
  }

 private:
  struct Stripe {
    std::unique_ptr<Store> store;
    std::vector<Piece> pieces;
    std::exception_ptr error;
  };

  void divide(std::span<const Piece> pieces, size_t each) {
    size_t given = 0;
    for (Piece rest : pieces) {
      while (!rest.bytes.empty()) {
        const size_t size = std::min(rest.bytes.size(), each - given % each);
        stripes_[given / each].pieces.push_back({rest.address, rest.bytes.first(size)});
        rest = {rest.address + size, rest.bytes.subspan(size)};
        given += size;
      }
    }
  }

  bool take_turn(Stripe& stripe) {
    turn_.arrive_and_wait();
    if (closing_) return false;
    try {
      stripe.store->move(direction_, stripe.pieces);
    } catch (const std::exception&) {
      stripe.error = std::current_exception();
    }
    stripe.pieces.clear();
    turn_.arrive_and_wait();
    return true;
  }

  std::vector<Stripe> stripes_;
  std::barrier<> turn_;
  Direction direction_{};
  bool closing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Store> open_stripes(unsigned count, const std::function<std::unique_ptr<Store>()>& open) {
  return count == 1 ? open() : std::make_unique<Stripes>(count, open);
}

}  // namespace tenure::bench
