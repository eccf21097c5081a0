#include "client/worker/middle/accesses.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "client/worker/middle/all_of.h"
#include "tenure/request.h"

namespace tenure::worker {
namespace {

constexpr Duration kGrantsLag = 80ms;  // between two workers of a host that both run
constexpr Duration kRejoining = 1s;    // with an agent that has restarted meanwhile

void check_bounds(const Holding& holding, uint64_t offset, const Buffer& buffer) {
  const uint64_t size = holding.entries.size() * kBlockBytes;
  if (offset > size || buffer.size() > size - offset) {
    throw std::invalid_argument(fmt::format("{} bytes at offset {} pass the end of a claim of {} bytes",
                                            buffer.size(), offset, size));
  }
}

Error no_tenancy(const Ticket& ticket) {
  if (ticket.removed) return unavailable(explain(Status::kRemoved));
  return unavailable(explain(ticket.obstacle == Status::kOk ? Status::kBroken : ticket.obstacle));
}

// A raw store goes with the words of the claims that hold its blocks now. If one has no claim, a single piece
// goes for the device to reject and to log. That expects a free word, which no access can meet.
RawRuns store_runs(HoldingLedger& ledger, DeviceTenancy& tenancy, Address start, uint64_t size) {
  RawRuns runs;
  for (uint64_t position = 0; position < size; position += runs.back().range.length) {
    const Address address = start + position;
    const uint64_t length = std::min(size - position, kBlockBytes - raw(address) % kBlockBytes);
    const std::optional<Word> word = ledger.word_if_claimed(tenancy, block_at(address));
    if (!word) return {{position, {address, piece_at(raw(address), length), Word(Owner(), 1)}}};
    runs.push_back({position, {address, length, *word}});
  }
  return runs;
}

// Whether the worker has let go of one of those permits' blocks, and the device has yet to hear of it.
bool has_dropped(const DeviceTenancy& tenancy, const RawRuns& runs) {
  std::map<Block, Word> mine;
  for (const RawRun& run : runs) {
    const Block block = Block{} + raw(run.range.address) / kBlockBytes;
    if (run.range.length > 0 && tenancy.session.is_mine(block)) mine.emplace(block, run.range.expect);
  }
  return !mine.empty() && !tenancy.session.lost() && tenancy.outbox.has([&mine](const TableEntry& entry) {
    const auto found = mine.find(entry.block);
    return found != mine.end() && found->second == entry.word;
  });
}

// The answer waits for the release, so that no other worker's access succeeds after this one has failed.
Cancel fail_once_free(DeviceTenancy& tenancy, Instant deadline, Done<> done) {
  const auto call = std::make_shared<OpenCall<>>(std::move(done));
  tenancy.outbox.flush(deadline, [call, &session = tenancy.session](Result<bool> freed) {
    call->answer(!freed.ok() ? freed.error() : freed.value() ? not_held() : why_lost(session));
  });
  return call;
}

// A refusal for memory promises that no more will land, so it must not hide another failure.
int gravity(const Result<>& result) {
  if (result.ok()) return 0;
  const bool is_unavailable = result.error().failure() == Failure::kUnavailable;
  return is_unavailable && Unavailable(result.error()).reason() == "memory" ? 1 : 2;
}

}  // namespace

class Accesses::Deferred final : public Cancellable, public std::enable_shared_from_this<Deferred> {
 public:
  Deferred(Instant deadline, Done<> done, Awaits awaits, Start start)
      : deadline_(deadline), done_(std::move(done)), awaits_(std::move(awaits)), start_(std::move(start)) {}

  void limit(Runtime::Timer timer) { limit_ = std::move(timer); }
  bool lacks_grant() const { return awaits_(); }
  bool waits() const { return done_ != nullptr; }

  void start(Instant now) {
    limit_ = {};
    started_ = start_(std::max<Duration>(deadline_ - now, 0s),
                      [self = shared_from_this(), done = std::exchange(done_, nullptr)](
                          Result<> result) mutable { done(std::move(result)); });
  }
  void cancel() override {
    end(interrupted());
    if (const auto started = started_.lock()) started->cancel();
  }
  void end(Error error) {
    if (waits()) std::exchange(done_, nullptr)(std::move(error));
  }

 private:
  const Instant deadline_;
  Done<> done_;
  const Awaits awaits_;
  Start start_;
  Runtime::Timer limit_;
  Cancel started_;
};

bool Accesses::awaits_tenancy(size_t device) const {
  const Ticket& ticket = router_.grant().devices[device];
  return !router_.tenancy(device) && !closed_ && !ticket.removed && ticket.obstacle != Status::kBanned;
}

// Another worker may have had its grant first. Nothing tells new memory from old but that grant.
bool Accesses::may_be_ahead(const Permit& permit) const {
  if (closed_ || router_.obstacle() == Status::kBanned) return false;
  const std::optional<size_t> device = device_of(permit);
  if (!device) return true;
  const auto& tenancy = router_.tenancy(*device);
  if (!tenancy) return false;
  const Identity& me = tenancy->session.identity();
  return Word(permit.word).owner().head() == me.head && (permit.era ^ raw(me.device)) > raw(me.incarnation);
}

Cancel Accesses::defer(Wait wait, Duration timeout, Done<> done, Start start) const {
  if (deferred_.size() == deferred_.capacity()) std::erase_if(deferred_, std::not_fn(&Deferred::waits));
  Deferred& access = *deferred_.emplace_back(std::make_shared<Deferred>(
      deadline_after(timeout).at, std::move(done), std::move(wait.lasts), std::move(start)));
  access.limit(router_.runtime().after(
      std::min(wait.most, timeout), [&access, in_vain = std::move(wait.in_vain)] { access.end(in_vain()); }));
  return deferred_.back();
}

Accesses::Wait Accesses::for_tenancy(size_t device) const {
  return {[=, this] { return awaits_tenancy(device); }, Duration::max(),
          [=, this] { return no_tenancy(router_.grant().devices[device]); }};
}

std::optional<Accesses::Wait> Accesses::wait_for(const Permit& permit) const {
  if (const auto device = device_of(permit); device && awaits_tenancy(*device)) return for_tenancy(*device);
  if (!may_be_ahead(permit) || ungranted_eras_.contains(permit.era)) return std::nullopt;
  return Wait{[=, this] { return may_be_ahead(permit); }, kGrantsLag,
              [=, this] {
                ungranted_eras_.insert(permit.era);
                return obstacle_to(permit).value_or(interrupted());
              }};
}

void Accesses::resume_accesses() {
  for (const std::shared_ptr<Deferred>& access : std::exchange(deferred_, {})) {
    if (!access->waits()) continue;
    access->lacks_grant() ? deferred_.push_back(access) : access->start(router_.runtime().now());
  }
}

Cancel Accesses::access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done) {
  check_bounds(*handle, offset, buffer);
  if (closed_) return fail(done, worker_closed());
  if (handle->tenancy->session.bulk().goes_with_claims(buffer.size())) ride(handle->tenancy->device);
  return transfer(handle, offset, std::move(buffer), deadline_after(timeout), std::move(done));
}

Cancel Accesses::access_many(std::span<const Access> accesses, Duration timeout,
                             Done<std::vector<Result<>>> done) const {
  if (accesses.size() > kMostClaimsAtOnce) {
    throw std::invalid_argument(
        fmt::format("one call takes at most {} buffers, not {}", kMostClaimsAtOnce, accesses.size()));
  }
  for (const auto& [holding, offset, buffer] : accesses) check_bounds(*holding, offset, buffer);
  const Deadline deadline = deadline_after(timeout);
  return AllOf<std::monostate>::start(
      router_.runtime(), deadline.at, accesses.size(), std::move(done), [&](size_t index, Done<> each) {
        const auto& [holding, offset, buffer] = accesses[index];
        return closed_ ? fail(each, worker_closed())
                       : transfer(holding, offset, buffer, deadline, std::move(each));
      });
}

std::optional<size_t> Accesses::device_at(uint64_t pool_address, uint64_t length) const {
  for (size_t device = 0; device < router_.grant().devices.size(); ++device) {
    const Ticket& ticket = router_.grant().devices[device];
    const uint64_t address = pool_address - ticket.first_block * kBlockBytes;
    const uint64_t size = ticket.blocks * kBlockBytes;
    if (address < size && length <= size - address) return device;
  }
  return std::nullopt;
}

size_t Accesses::checked_device_at(uint64_t pool_address, uint64_t length) const {
  if (const std::optional<size_t> device = device_at(pool_address, length)) return *device;
  throw std::invalid_argument(
      fmt::format("{} bytes at address {} do not lie within one device of the pool", length, pool_address));
}

Cancel Accesses::access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done) const {
  const uint64_t length = buffer.size();
  if (length > kMaxAccessBytes) {
    throw std::invalid_argument(
        fmt::format("a raw access is of at most 8 MiB, not {} bytes; use a claim", length));
  }
  if (closed_) return fail(done, worker_closed());
  const auto after = [&](Wait wait) {
    return defer(std::move(wait), timeout, std::move(done), [=, this](Duration left, Done<> later) {
      return access_raw(pool_address, buffer, left, std::move(later));
    });
  };
  // Another worker may have heard first of a device that was added.
  if (!buffer.writes() && !device_at(pool_address, 0) && pool_address / kBlockBytes < kEndOfPoolBlocks) {
    return after({[=, this] { return !closed_ && !device_at(pool_address, length); }, kRejoining,
                  [] { return unavailable("this worker knows of no device with that address"); }});
  }
  const size_t device = checked_device_at(pool_address, length);
  const Ticket& ticket = router_.grant().devices[device];
  if (awaits_tenancy(device)) return after(for_tenancy(device));
  if (!router_.tenancy(device)) return fail(done, no_tenancy(ticket));
  const Address address{pool_address - ticket.first_block * kBlockBytes};
  RawRuns runs{{0, {address, length}}};
  try {
    if (buffer.writes() && length > 0) runs = store_runs(ledger_, *router_.tenancy(device), address, length);
  } catch (const std::system_error& error) {
    return fail(done, unavailable(error.what()));
  }
  return transfer_raw(router_.tenancy(device), std::move(runs), std::move(buffer), deadline_after(timeout),
                      std::move(done));
}

// A word can recur in another era, so the device cannot judge such a permit.
std::optional<Error> Accesses::obstacle_to(const Permit& permit) const {
  if (closed_) return worker_closed();
  const std::optional<size_t> device = device_of(permit);
  if (!device) return unavailable("this worker knows of no device with that permit's block");
  const Ticket& ticket = router_.grant().devices[*device];
  if (ticket.removed) return fenced(FenceCause::kDeviceLost);
  if (!router_.tenancy(*device)) return no_tenancy(ticket);
  const DeviceSession& session = router_.tenancy(*device)->session;
  if (permit.era == session.era()) return std::nullopt;
  const Identity& me = session.identity();
  if (Word(permit.word).owner().head() != me.head) return error_for(Status::kNotOwner, {});
  const uint64_t incarnation = permit.era ^ raw(me.device);
  if (incarnation < raw(me.incarnation)) return fenced(ticket.cause);
  // Two devices' identities differ by far more than any count of incarnations.
  if (session.lost() || incarnation <= UINT32_MAX)
    return unavailable("this worker has yet to rejoin the pool");
  return fenced(FenceCause::kDeviceLost);
}

Cancel Accesses::access_permitted(std::span<const PermitRun> runs, const Buffer& buffer, Duration timeout,
                                  Done<> done, bool patient) const {
  absl::InlinedVector<std::pair<size_t, RawRuns>, 1> by_device;
  std::optional<Error> error;
  std::optional<Wait> wait;
  uint64_t position = 0;
  for (const auto& [permit, offset, length] : runs) {
    if (offset > kBlockBytes || length > kBlockBytes - offset) {
      throw std::invalid_argument(
          fmt::format("{} bytes at offset {} pass the end of a permit's block", length, offset));
    }
    if (permit.word == 0 || permit.block >= kEndOfPoolBlocks)
      throw std::invalid_argument("that is not a claim's permit");
    const uint64_t start = std::exchange(position, position + length);
    const std::optional<size_t> place = device_of(permit);
    if (std::optional<Error> obstacle = obstacle_to(permit); obstacle || !place) {
      if (std::optional<Wait> remedy = wait_for(permit)) {
        wait = std::move(remedy);
      } else if (!error) {
        error = std::move(obstacle);
      }
      continue;
    }
    const size_t device = *place;
    auto* own = std::ranges::find(by_device, device, &std::pair<size_t, RawRuns>::first);
    if (own == by_device.end()) own = &by_device.emplace_back();
    own->first = device;
    const Address address{(permit.block - router_.grant().devices[device].first_block) * kBlockBytes +
                          offset};
    own->second.push_back({start, {address, length, Word(permit.word)}});
  }
  if (runs.empty() || position != buffer.size()) {
    throw std::invalid_argument(fmt::format("there are {} runs of {} bytes, but buffers of {}", runs.size(),
                                            position, buffer.size()));
  }
  if (error) return fail(done, *error);
  if (wait) {
    return defer(std::move(*wait), timeout, std::move(done),
                 [=, this, all = std::vector(runs.begin(), runs.end())](Duration left, Done<> later) {
                   return access_permitted(all, buffer, patient ? timeout : left, std::move(later), patient);
                 });
  }
  const Deadline deadline{deadline_after(timeout).at, timeout, patient};
  const auto begin = [&](size_t index, Done<> each) {
    auto& [device, own] = by_device[index];
    DeviceTenancy& tenancy = *router_.tenancy(device);
    if (has_dropped(tenancy, own)) return fail_once_free(tenancy, deadline.at, std::move(each));
    return transfer_raw(router_.tenancy(device), std::move(own), buffer, deadline, std::move(each));
  };
  if (by_device.size() == 1) return begin(0, std::move(done));
  auto answer = [done = std::move(done)](Result<std::vector<Result<>>> all) mutable {
    done(std::move(*std::ranges::max_element(all.value(), {}, gravity)));
  };
  return AllOf<std::monostate>::start(router_.runtime(), deadline.at, by_device.size(), std::move(answer),
                                      begin);
}

}  // namespace tenure::worker
