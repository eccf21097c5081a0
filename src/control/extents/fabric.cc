#include "tenure/fabric.h"

#include <thread>

#include "control/extents/extent_operator.h"
#include "control/pool/within.h"
#include "core/net/loop.h"
#include "core/runtime/errors.h"

namespace tenure {
namespace {

constexpr Duration kReleasePoll = 10ms;

template <typename T>
Task<bool> done(Task<T> task) {
  co_await task;
  co_return true;
}

}  // namespace

struct Fabric::Parts {
  explicit Parts(const std::filesystem::path& directory)
      : config(cluster::load_config(directory)),
        pool(loop, config),
        extent_operator(loop, pool, config.devices.size(), config.managers_key()) {}

  template <typename T>
  T run(Task<T> task, Timeout timeout) {
    std::optional<T> result = loop.run(control::within(loop, checked_timeout(timeout), std::move(task)));
    if (!result) unavailable(std::string("timed out: ").append(explain(Status::kBroken))).raise();
    return std::move(*result);
  }

  const cluster::Config config;
  net::Loop loop;
  control::Operator pool;
  extents::ExtentOperator extent_operator;
};

Fabric::Fabric(const std::filesystem::path& directory) : parts_(std::make_unique<Parts>(directory)) {}
Fabric::Fabric(Fabric&&) noexcept = default;
Fabric& Fabric::operator=(Fabric&&) noexcept = default;
Fabric::~Fabric() = default;

Extent Fabric::add(const std::string& host, const AddOrder& order, Timeout timeout) {
  return parts_->run(parts_->extent_operator.add(parts_->config.host(host).head, order), timeout);
}

uint64_t Fabric::release(const std::string& host, const ReleaseOrder& order, Timeout wait) {
  const Head head = parts_->config.host(host).head;
  const Instant until = parts_->loop.now() + checked_timeout(wait);
  const auto posted = parts_->run(parts_->extent_operator.request_release(head, order), kDefaultTimeout);
  for (;;) {
    const BlockCount left = parts_->run(parts_->extent_operator.outstanding(head, posted), kDefaultTimeout);
    if (left == 0 || parts_->loop.now() >= until) return left;
    std::this_thread::sleep_for(kReleasePoll);
  }
}

uint64_t Fabric::held_by(const std::string& host, Timeout timeout) {
  const Head head = parts_->config.host(host).head;
  const control::PoolStatus status = parts_->loop.run(parts_->pool.status(checked_timeout(timeout)));
  if (!status.unreached.empty()) extents::ExtentOperator::unreachable(raw(status.unreached.front().device));
  uint64_t held = 0;
  for (const control::DeviceStatus& device : status.devices) {
    const HeadRecord record = device.heads.of(head);
    held += record.owned + record.offered;
  }
  return held;
}

void Fabric::reclaim(const std::string& host, Timeout timeout) {
  parts_->run(done(parts_->extent_operator.reclaim(parts_->config.host(host).head)), timeout);
}

Listing Fabric::list(Timeout timeout) { return parts_->run(parts_->extent_operator.list(), timeout); }

}  // namespace tenure
