#include "core/base/link_trouble.h"

#include <pthread.h>

#include <mutex>
#include <set>
#include <vector>

namespace tenure {
namespace {

struct Trouble {
  const LinkTroubles* owner;
  std::string address;
  std::string_view text;
};

struct Troubles {
  std::vector<Trouble> standing;
  std::set<std::string> texts;  // a few for each address
};

std::mutex guard;

// Never destroyed, since a worker may be called during the exit. REQUIRES: `guard` is held.
Troubles& all() {
  static auto& troubles = *new Troubles;
  return troubles;
}

// A child has none of its parent's links.
[[maybe_unused]] const int kHoldingOffForks = pthread_atfork([] { guard.lock(); }, [] { guard.unlock(); },
                                                             [] {
                                                               all().standing.clear();
                                                               guard.unlock();
                                                             });

}  // namespace

LinkTroubles::~LinkTroubles() {
  const std::lock_guard lock(guard);
  std::erase_if(all().standing, [this](const Trouble& each) { return each.owner == this; });
}

void LinkTroubles::set(const std::string& address, std::string_view trouble) {
  const std::lock_guard lock(guard);
  std::erase_if(all().standing,
                [&](const Trouble& each) { return each.owner == this && each.address == address; });
  if (!trouble.empty()) all().standing.push_back({this, address, *all().texts.emplace(trouble).first});
}

std::string_view link_trouble(std::string_view address) {
  const std::lock_guard lock(guard);
  for (const Trouble& each : all().standing) {
    if (address.empty() || each.address == address) return each.text;
  }
  return {};
}

}  // namespace tenure
