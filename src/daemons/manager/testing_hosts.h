// For unit tests of a manager and workers together.
#pragma once

#include "client/worker/testing.h"
#include "daemons/manager/manager.h"

namespace tenure::manager {

class ManagedPool : public control::TestPool, private ManagerEnvironment {
 public:
  ManagedPool(size_t devices, BlockCount each, const control::Policy& policy = {}) {
    while (rigs.size() < devices) add(each);
    ManagerEnvironment& environment = *this;
    manager_.emplace(*this, ManagerOptions{.devices = sites}, environment, policy);
  }

 private:
  Task<bool> save(const control::Policy& /*policy*/) override { co_return true; }

  std::optional<Manager> manager_;
};

// A worker and its program.
class TestHost {
 public:
  // Its file names only the first so many `devices`.
  TestHost(control::TestPool& pool, uint16_t head, size_t devices = kMaxDevices)
      : core(pool), pool_(pool), beating_(worker::keep_beating(pool, head)) {
    while (agents_.size() < std::min(devices, pool.rigs.size()))
      agents_.push_back(pool.rigs[agents_.size()].attach(head));
    join();
  }
  // Another worker of that one's host.
  TestHost(control::TestPool& pool, const TestHost& sibling)
      : core(pool), pool_(pool), agents_(sibling.agents_) {
    join();
  }

  bool claim(ClaimRequest request, Duration timeout = 1s) {
    Result<worker::Handle> answer = pool_.run(claiming(request, timeout));
    if (answer.ok()) held.push_back(answer.value());
    return answer.ok();
  }
  void release_if(const std::function<bool(PoolBlock)>& goes) {
    let_go(goes);
    pool_.pass(10ms);
  }
  void listen() {
    core.extents().on_release_request([this](const ReleaseRequest& request) {
      if (answers) answering_.push_back(pool_.after(1ms, [this, request] { answer(request); }));
    });
  }
  BlockCount blocks() const { return core.router().held(); }

  worker::WorkerCore core;
  std::vector<worker::Handle> held;
  bool answers = true;  // if it listens
  std::function<bool(PoolBlock)> is_in_use = [](PoolBlock /*block*/) { return false; };

 private:
  void join() {
    Grant grant;
    grant.head = agents_[0].identity().head;
    grant.slot = beating_.running() ? Slot{} : Slot{1};
    for (size_t device = 0; device < agents_.size(); ++device) {
      const Credential credential{pool_.rigs[device].join(agents_[device], raw(grant.slot)).identity()};
      const control::Site& site = pool_.sites[device];
      grant.devices.push_back({site.endpoint, device * site.blocks, site.blocks, credential});
    }
    core.update(grant);
  }
  Task<Result<worker::Handle>> claiming(ClaimRequest request, Duration timeout) {
    std::optional<Result<worker::Handle>> answer;
    core.claim(request, timeout, [&](Result<worker::Handle> claim) { answer = std::move(claim); });
    while (!answer) co_await sleep(pool_, 1ms);
    co_return std::move(*answer);
  }
  void answer(const ReleaseRequest& request) {
    const std::set<PoolBlock> named(request.blocks.begin(), request.blocks.end());
    BlockCount given = 0;
    let_go([&](PoolBlock block) {
      return (named.empty() || named.contains(block)) && !is_in_use(block) && given++ < request.amount;
    });
  }
  void let_go(const std::function<bool(PoolBlock)>& goes) {
    for (const worker::Handle& claim : held) {
      std::vector<PoolBlock> going;
      claim->for_each_held([&](const worker::TableEntry& entry) {
        const PoolBlock block = claim->tenancy->session.pool_block(entry.block);
        if (goes(block)) going.push_back(block);
      });
      if (!going.empty()) core.release_part(claim, going, 1s, [](const Result<BlockCount>&) {});
    }
  }

  control::TestPool& pool_;
  Task<> beating_;
  std::vector<device::Client> agents_;
  std::vector<Runtime::Timer> answering_;
};

// Each releases its oldest claim when it is refused.
inline void compete(ManagedPool& pool, std::initializer_list<TestHost*> hosts, BlockCount claim,
                    Duration time) {
  for (const Instant end = pool.now() + time; pool.now() < end; pool.pass(2ms)) {
    for (TestHost* host : hosts) {
      if (host->claim({claim}) || host->held.empty()) continue;
      host->core.drop(std::move(host->held.front()));
      host->held.erase(host->held.begin());
    }
  }
}

}  // namespace tenure::manager
