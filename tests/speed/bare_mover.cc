// The limits and the peer for python/bench/data_speed.py: see mover.h.
//
//   bare_mover serve-sockets ADDRESS BYTES
//   bare_mover serve-valkey ADDRESS THREADS
//   bare_mover copy BYTES STRIPES MEMORY_FD
//   bare_mover plain|encrypted|valkey ADDRESS STRIPES MEMORY_FD
#include "bench/bare/store.h"
#include "core/base/system.h"
#include "mover.h"

namespace tenure::bench {
namespace {

class BareMover : public speed::Mover {
 public:
  BareMover(const std::string& way, const std::string& where, unsigned stripes)
      : memory_(way == "copy" ? Mapping(std::stoull(where)) : Mapping()), store_(open_stripes(stripes, [&] {
          if (way == "copy") return open_copies(memory_.bytes());
          return way == "valkey" ? open_valkey(where) : open_socket(where, way == "encrypted");
        })) {}

  void write(size_t index, std::span<std::byte> value) override { move(Direction::kWrite, index, value); }
  void read(size_t index, std::span<std::byte> value) override { move(Direction::kRead, index, value); }
  void read_many(size_t first, size_t size, std::span<std::byte> values) override {
    std::vector<Piece> pieces;
    for (size_t at = 0; at < values.size(); at += size)
      pieces.push_back({first * size + at, values.subspan(at, size)});
    store_->move(Direction::kRead, pieces);
  }

 private:
  void move(Direction direction, size_t index, std::span<std::byte> value) {
    store_->move(direction, std::array{Piece{index * value.size(), value}});
  }

  Mapping memory_;
  std::unique_ptr<Store> store_;
};

[[noreturn]] void become(std::vector<std::string> command) {
  std::vector<char*> argv(command.size() + 1);
  for (size_t index = 0; index < command.size(); ++index) argv[index] = command[index].data();
  execvp(argv[0], argv.data());
  throw_errno(command[0]);
}

}  // namespace
}  // namespace tenure::bench

int main(int argc, char** argv) {
  namespace bench = tenure::bench;
  if (argc < 4) return 2;
  const std::string way = argv[1];
  const uint64_t number = std::stoull(argv[3]);
  if (way == "serve-sockets") bench::serve_sockets(argv[2], number);
  if (way == "serve-valkey") bench::become(bench::valkey_command(argv[2], number, true));
  if (argc != 5) return 2;
  bench::BareMover(way, argv[2], number).obey(std::stoi(argv[4]));
}
