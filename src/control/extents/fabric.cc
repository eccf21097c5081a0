#include "tenure/fabric.h"

#include <thread>

#include "control/extents/extent_operator.h"
#include "control/pool/pool_client.h"
#include "control/pool/within.h"
#include "core/net/loop.h"
#include "core/runtime/errors.h"

namespace tenure {
namespace {

constexpr Duration kReleasePoll = 10ms;
// Of a release. A silent device ends it much sooner.
constexpr Duration kLongestStep = control::Operator::kLongestOvertime;

template <typename T>
Task<bool> done(Task<T> task) {
  co_await task;
  co_return true;
}

// One call's way to the pool. It dials afresh, since nothing watches a link between calls.
struct Call {
  explicit Call(control::PoolClient& client) : Call(*client.view()) {}
  explicit Call(control::PoolView& latest)
      : view(std::make_shared<control::PoolView>(latest.pool.runtime(), latest.config, latest.key)) {}
  Head head(const std::string& host) const { return view->config.host(host).head; }

  const std::shared_ptr<control::PoolView> view;
  extents::ExtentOperator extents{view->pool.runtime(), view->pool, view->config.devices.size(), view->key};
};

}  // namespace

struct Fabric::Parts {
  explicit Parts(const std::filesystem::path& directory) : client(loop, cluster::load_config(directory)) {}

  template <typename T>
  T run(const Call& call, Task<T> task, Timeout timeout) try {
    std::optional<T> result = loop.run(control::within(loop, checked_timeout(timeout), std::move(task)));
    if (!result) unavailable(std::string("timed out: ").append(explain(Status::kBroken))).raise();
    return std::move(*result);
  } catch (const Unavailable& error) {
    if (call.extents.done_so_far().empty()) throw;
    unavailable(std::string(error.what()).append(". ").append(call.extents.done_so_far())).raise();
  }

  net::Loop loop;
  control::PoolClient client;
};

Fabric::Fabric(const std::filesystem::path& directory) : parts_(std::make_unique<Parts>(directory)) {}
Fabric::Fabric(Fabric&&) noexcept = default;
Fabric& Fabric::operator=(Fabric&&) noexcept = default;
Fabric::~Fabric() = default;

Extent Fabric::add(const std::string& host, const AddOrder& order, Timeout timeout) {
  Call call(parts_->client);
  return parts_->run(call, call.extents.add(call.head(host), order, checked_timeout(timeout) / 2), timeout);
}

uint64_t Fabric::release(const std::string& host, const ReleaseOrder& order, Timeout wait) {
  Call call(parts_->client);
  const Head head = call.head(host);
  const Instant until = parts_->loop.now() + checked_timeout(wait);
  const auto posted = parts_->run(call, call.extents.request_release(head, order), kLongestStep);
  for (;;) {
    const BlockCount left = parts_->run(call, call.extents.outstanding(head, posted), kLongestStep);
    if (left == 0 || parts_->loop.now() >= until) return left;
    std::this_thread::sleep_for(kReleasePoll);
  }
}

uint64_t Fabric::held_by(const std::string& host, Timeout timeout) {
  Call call(parts_->client);
  const Head head = call.head(host);
  call.view->pool.forgo_overtime();
  const control::PoolStatus status = parts_->loop.run(call.view->pool.status(checked_timeout(timeout)));
  extents::ExtentOperator::require_all(status);
  uint64_t held = 0;
  for (const control::DeviceStatus& device : status.devices) {
    const HeadRecord record = device.heads.of(head);
    held += record.charged();
  }
  return held;
}

void Fabric::reclaim(const std::string& host, Timeout timeout) {
  Call call(parts_->client);
  parts_->run(call, done(call.extents.reclaim(call.head(host))), timeout);
}

Listing Fabric::list(Timeout timeout) {
  Call call(parts_->client);
  return parts_->run(call, call.extents.list(), timeout);
}

}  // namespace tenure
