#include "process.h"

#include "network.h"

namespace tenure::sim {

Process::Process(Network& network, Machine on, std::string label)
    : machine(on),
      pid(network.enlist(*this)),
      name(fmt::format("{}#{}", label, raw(pid))),
      network_(network),
      scheduler_(network.scheduler()),
      clock_offset_(scheduler_.chance.spread(1s, 1000h)) {
  scheduler_.add(*this);
  scheduler_.trace("{} starts", name);
}

Process::~Process() {
  scheduler_.trace("{} ends", name);
  scheduler_.remove(*this);
  network_.delist(*this);
}

std::unique_ptr<Link> Process::dial(const Endpoint& endpoint, const Credential& credential,
                                    Link::Observer& observer) {
  return network_.dial(*this, endpoint, credential, observer);
}

void Process::post(Duration delay, Callback callback) {
  const auto place = posted_.emplace(posted_.end());
  *place = after(delay, [this, place, callback = std::move(callback)] {
    posted_.erase(place);
    callback();
  });
}

Time Process::next_wake() const {
  const std::optional<Instant> next = next_timer();
  if (!next) return Time::max();
  return std::max(next->time_since_epoch() - clock_offset_, paused_until_);
}

}  // namespace tenure::sim
