#include <tenure/tenure.h>

#include <iostream>

int main() {
  tenure::Worker worker = tenure::connect();
  tenure::Claim claim = worker.claim({.blocks = 2});
  const std::string written = "hello";
  std::string read(written.size(), '?');
  claim.write(0, std::as_bytes(std::span(written)));
  claim.read(0, std::as_writable_bytes(std::span(read)));
  try {
    worker.claim({.blocks = worker.pool_blocks()});
  } catch (const tenure::Refused& refused) {
    std::cout << read << ' ' << refused.reason() << '\n';
  }
}
