// Ways to keep bytes with nothing judged or logged: the limits that Tenure is measured against, and its peer.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/base/bytes.h"

namespace tenure::bench {

enum class Direction : uint8_t { kWrite, kRead };

struct Piece {
  uint64_t address = 0;
  std::span<std::byte> bytes;  // a write only reads them
};

class Store {
 public:
  virtual ~Store() = default;
  // Returns when all have arrived, after one round trip at most. Throws if the server has gone.
  virtual void move(Direction direction, std::span<const Piece> pieces) = 0;
};

// Plain copies to and from `memory`.
std::unique_ptr<Store> open_copies(std::span<std::byte> memory);

// One TCP connection to serve_sockets(), with the product's cipher or none.
std::unique_ptr<Store> open_socket(const std::string& address, bool encrypt);
// Keeps `size` bytes, with a thread for each connection.
[[noreturn]] void serve_sockets(const std::string& address, uint64_t size);

// One connection to Valkey. Each piece is a value, and its address the key.
std::unique_ptr<Store> open_valkey(const std::string& address);
// How to start it. With `large_values`, its allocator is tuned for those.
std::vector<std::string> valkey_command(const std::string& address, unsigned io_threads, bool large_values);

// Divides each transfer evenly among so many stores. The caller moves the first part, and a thread each
// other.
std::unique_ptr<Store> open_stripes(unsigned count, const std::function<std::unique_ptr<Store>()>& open);

}  // namespace tenure::bench
