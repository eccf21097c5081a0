#include "tenure/tenure_c.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "tenure/tenure.h"

struct tenure_worker : tenure::Worker {};
struct tenure_claim : tenure::Claim {};
struct tenure_reserve : tenure::Reserve {};
struct tenure_buffer : tenure::SharedBuffer {};

namespace {

using tenure::Failure;
using tenure::Timeout;

static_assert(TENURE_BLOCK_SIZE == tenure::kBlockSize);
static_assert(Timeout(TENURE_DEFAULT_TIMEOUT) == tenure::kDefaultTimeout);

// It has no destructor, since a call may fail in the clean-up of its thread or its program.
constinit thread_local std::array<char, 1024> last_error{};

tenure_status status_of(Failure failure) {
  switch (failure) {
    case Failure::kFull:
      return TENURE_FULL;
    case Failure::kFragmented:
      return TENURE_FRAGMENTED;
    case Failure::kQuota:
      return TENURE_QUOTA;
    case Failure::kFenced:
      return TENURE_FENCED;
    case Failure::kNotOwner:
      return TENURE_NOT_OWNER;
    case Failure::kUnavailable:
      return TENURE_UNAVAILABLE;
  }
  return TENURE_FAILED;
}

tenure_status fail(tenure_status status, const std::exception& error) {
  *fmt::format_to_n(last_error.data(), last_error.size() - 1, "{}", error.what()).out = '\0';
  return status;
}

template <typename Call>
tenure_status guarded(Call call) {
  try {
    call();
    return TENURE_OK;
  } catch (const tenure::Error& error) {
    return fail(status_of(error.failure()), error);
  } catch (const std::invalid_argument& error) {
    return fail(TENURE_BAD_ARGUMENT, error);
  } catch (const std::exception& error) {
    return fail(TENURE_FAILED, error);
  }
}

template <typename T>
T* required(T* pointer, const char* name) {
  if (pointer == nullptr) throw std::invalid_argument(fmt::format("`{}` must not be NULL", name));
  return pointer;
}

template <typename T, typename Pointer>
std::span<T> span_at(Pointer* first, size_t count, const char* name) {
  return {static_cast<T*>(count == 0 ? first : required(first, name)), count};
}

template <typename Byte>
std::vector<std::span<Byte>> spans_at(const iovec* parts, size_t count) {
  std::vector<std::span<Byte>> spans;
  for (const iovec& part : span_at<const iovec>(parts, count, "parts")) {
    spans.push_back(span_at<Byte>(part.iov_base, part.iov_len, "iov_base"));
  }
  return spans;
}

template <typename Byte, typename Item>
std::vector<tenure::ClaimAccess<Byte>> accesses_at(const Item* items, size_t count) {
  std::vector<tenure::ClaimAccess<Byte>> accesses;
  for (const auto& [claim, offset, bytes, size] : span_at<const Item>(items, count, "the list")) {
    accesses.push_back({claim, offset, span_at<Byte>(bytes, size, "a buffer")});
  }
  return accesses;
}

tenure::Evict evicting(tenure_evict evict, void* context) {
  if (evict == nullptr) return nullptr;
  return [=]() -> tenure::Victim {
    const std::unique_ptr<tenure_claim> victim(evict(context));
    return victim ? tenure::Claim(std::move(*victim)) : tenure::Claim();
  };
}

void report(const std::vector<tenure::Result<>>& outcomes, tenure_status* statuses) {
  for (const tenure::Result<>& outcome : outcomes) {
    *statuses++ = outcome.ok() ? TENURE_OK : fail(status_of(outcome.error().failure()), outcome.error());
  }
}

void connect(tenure::ConnectOptions options, const char* name, int64_t timeout, tenure_worker** worker) {
  required(worker, "worker");
  if (name != nullptr) options.name = name;
  options.timeout = Timeout(timeout);
  *worker = new tenure_worker{tenure::connect(options)};
}

}  // namespace

const char* tenure_last_error() { return last_error.data(); }

tenure_status tenure_connect(const char* socket, const char* name, int64_t timeout, tenure_worker** worker) {
  return guarded([&] { connect({.socket = socket == nullptr ? "" : socket}, name, timeout, worker); });
}

tenure_status tenure_connect_cache(const char* socket, const char* name, int64_t timeout,
                                   tenure_worker** worker) {
  return guarded(
      [&] { connect({.socket = socket == nullptr ? "" : socket, .cache = true}, name, timeout, worker); });
}

tenure_status tenure_connect_head(const char* directory, unsigned head, const char* name, int64_t timeout,
                                  tenure_worker** worker) {
  return guarded(
      [&] { connect({.directory = required(directory, "directory"), .head = head}, name, timeout, worker); });
}

void tenure_worker_close(tenure_worker* worker, int64_t timeout) {
  if (worker != nullptr) guarded([&] { worker->close(Timeout(std::max<int64_t>(timeout, 0))); });
  delete worker;
}

tenure_status tenure_worker_describe(const tenure_worker* worker, tenure_worker_info* info) {
  return guarded([&] {
    required(worker, "worker");
    *required(info, "info") = {worker->head(), worker->slot(), worker->incarnation(), worker->pool_blocks(),
                               worker->pool_hosts()};
  });
}

tenure_status tenure_worker_claim(tenure_worker* worker, uint64_t blocks, bool contiguous, int64_t timeout,
                                  tenure_claim** claim) {
  return tenure_worker_claim_evicting(worker, blocks, contiguous, nullptr, nullptr, timeout, claim);
}

tenure_status tenure_worker_claim_evicting(tenure_worker* worker, uint64_t blocks, bool contiguous,
                                           tenure_evict evict, void* context, int64_t timeout,
                                           tenure_claim** claim) {
  return guarded([&] {
    required(claim, "claim");
    *claim = new tenure_claim{
        required(worker, "worker")->claim({blocks, contiguous}, evicting(evict, context), Timeout(timeout))};
  });
}

tenure_status tenure_worker_claim_many(tenure_worker* worker, const tenure_claim_request* requests,
                                       size_t count, int64_t timeout, tenure_claim** claims,
                                       tenure_status* statuses) {
  return tenure_worker_claim_many_evicting(worker, requests, count, nullptr, nullptr, timeout, claims,
                                           statuses);
}

tenure_status tenure_worker_claim_many_evicting(tenure_worker* worker, const tenure_claim_request* requests,
                                                size_t count, tenure_evict evict, void* context,
                                                int64_t timeout, tenure_claim** claims,
                                                tenure_status* statuses) {
  return guarded([&] {
    const auto granted = span_at<tenure_claim*>(claims, count, "claims");
    std::vector<tenure::ClaimRequest> asked;
    for (const auto& [blocks, contiguous, wait] :
         span_at<const tenure_claim_request>(requests, count, "requests")) {
      asked.push_back({blocks, contiguous, wait});
    }
    auto outcomes = required(worker, "worker")->claim_many(asked, evicting(evict, context), Timeout(timeout));
    for (size_t index = 0; index < count; ++index) {
      granted[index] = nullptr;
      const tenure_status status = guarded([&] {
        tenure::Claim& claim = outcomes[index].value();
        granted[index] = new tenure_claim{std::move(claim)};
      });
      if (statuses != nullptr) statuses[index] = status;
    }
  });
}

tenure_status tenure_worker_release_many(tenure_worker* worker, tenure_claim* const* claims, size_t count,
                                         int64_t timeout, uint64_t* released) {
  return guarded([&] {
    const auto listed = span_at<tenure_claim* const>(claims, count, "claims");
    const uint64_t by_this_call = required(worker, "worker")->release_many(listed, Timeout(timeout));
    if (released != nullptr) *released = by_this_call;
  });
}

tenure_status tenure_worker_write_many(tenure_worker* worker, const tenure_write* writes, size_t count,
                                       int64_t timeout, tenure_status* statuses) {
  return guarded([&] {
    span_at<tenure_status>(statuses, count, "statuses");
    const auto accesses = accesses_at<const std::byte>(writes, count);
    report(required(worker, "worker")->write_many(accesses, Timeout(timeout)), statuses);
  });
}

tenure_status tenure_worker_read_many(tenure_worker* worker, const tenure_read* reads, size_t count,
                                      int64_t timeout, tenure_status* statuses) {
  return guarded([&] {
    span_at<tenure_status>(statuses, count, "statuses");
    const auto accesses = accesses_at<std::byte>(reads, count);
    report(required(worker, "worker")->read_many(accesses, Timeout(timeout)), statuses);
  });
}

tenure_status tenure_worker_reserve(tenure_worker* worker, uint64_t blocks, int64_t timeout,
                                    tenure_reserve** reserve) {
  return guarded([&] {
    required(reserve, "reserve");
    const auto most = blocks == TENURE_NO_CAP ? std::nullopt : std::optional(blocks);
    *reserve = new tenure_reserve{required(worker, "worker")->reserve(most, Timeout(timeout))};
  });
}

tenure_status tenure_reserve_take(tenure_reserve* reserve, uint64_t blocks, int64_t timeout,
                                  tenure_claim** claim) {
  return tenure_reserve_take_evicting(reserve, blocks, nullptr, nullptr, timeout, claim);
}

tenure_status tenure_reserve_take_evicting(tenure_reserve* reserve, uint64_t blocks, tenure_evict evict,
                                           void* context, int64_t timeout, tenure_claim** claim) {
  return guarded([&] {
    required(claim, "claim");
    *claim = new tenure_claim{
        required(reserve, "reserve")->take(blocks, evicting(evict, context), Timeout(timeout))};
  });
}

void tenure_reserve_free(tenure_reserve* reserve) { delete reserve; }

tenure_status tenure_worker_accept(tenure_worker* worker, const char* tag, uint64_t most_blocks,
                                   int64_t timeout, tenure_claim** claim) {
  return guarded([&] {
    required(claim, "claim");
    const tenure::AcceptRequest request{required(tag, "tag"), most_blocks};
    *claim = new tenure_claim{required(worker, "worker")->accept(request, Timeout(timeout))};
  });
}

tenure_status tenure_worker_on_release_request(tenure_worker* worker, tenure_release_listener listener,
                                               void* context) {
  return guarded([&] {
    required(worker, "worker");
    if (listener == nullptr) return worker->on_release_request(nullptr);
    worker->on_release_request([=](const tenure::ReleaseRequest& asked) {
      const tenure_release_request request{asked.amount,      asked.blocks.data(), asked.blocks.size(),
                                           asked.tag.c_str(), asked.to_defragment, asked.shortage,
                                           asked.drain,       asked.within.first,  asked.within.count};
      listener(&request, context);
    });
  });
}

tenure_status tenure_worker_store(tenure_worker* worker, uint64_t address, const void* data, size_t size,
                                  int64_t timeout) {
  return guarded([&] {
    required(worker, "worker")
        ->store(address, span_at<const std::byte>(data, size, "data"), Timeout(timeout));
  });
}

tenure_status tenure_worker_load(tenure_worker* worker, uint64_t address, void* into, size_t size,
                                 int64_t timeout) {
  return guarded([&] {
    required(worker, "worker")->load(address, span_at<std::byte>(into, size, "into"), Timeout(timeout));
  });
}

tenure_status tenure_claim_permit(const tenure_claim* claim, size_t index, tenure_permit* permit) {
  return guarded([&] {
    const auto [block, word, era] = required(claim, "claim")->permit(index);
    *required(permit, "permit") = {block, word, era};
  });
}

tenure_status tenure_worker_store_permitted(tenure_worker* worker, tenure_permit permit, uint64_t offset,
                                            const void* data, size_t size, int64_t timeout) {
  return guarded([&] {
    required(worker, "worker")
        ->store({permit.block, permit.word, permit.era}, offset, span_at<const std::byte>(data, size, "data"),
                Timeout(timeout));
  });
}

tenure_status tenure_worker_load_permitted(tenure_worker* worker, tenure_permit permit, uint64_t offset,
                                           void* into, size_t size, int64_t timeout) {
  return guarded([&] {
    required(worker, "worker")
        ->load({permit.block, permit.word, permit.era}, offset, span_at<std::byte>(into, size, "into"),
               Timeout(timeout));
  });
}

size_t tenure_claim_blocks(const tenure_claim* claim, uint64_t* blocks, size_t room) {
  const size_t count = claim == nullptr ? 0 : claim->block_count();
  for (size_t index = 0; blocks != nullptr && index < std::min(room, count); ++index) {
    blocks[index] = claim->block(index);
  }
  return count;
}

bool tenure_claim_late(const tenure_claim* claim) { return claim != nullptr && claim->late(); }

tenure_status tenure_claim_write(tenure_claim* claim, uint64_t offset, const void* data, size_t size,
                                 int64_t timeout) {
  return guarded([&] {
    required(claim, "claim")->write(offset, span_at<const std::byte>(data, size, "data"), Timeout(timeout));
  });
}

tenure_status tenure_claim_writev(tenure_claim* claim, uint64_t offset, const iovec* parts, size_t count,
                                  int64_t timeout) {
  return guarded([&] {
    required(claim, "claim")->write(offset, spans_at<const std::byte>(parts, count), Timeout(timeout));
  });
}

tenure_status tenure_claim_readv(tenure_claim* claim, uint64_t offset, const iovec* parts, size_t count,
                                 int64_t timeout) {
  return guarded(
      [&] { required(claim, "claim")->read(offset, spans_at<std::byte>(parts, count), Timeout(timeout)); });
}

tenure_status tenure_claim_read(tenure_claim* claim, uint64_t offset, void* into, size_t size,
                                int64_t timeout) {
  return guarded([&] {
    required(claim, "claim")->read(offset, span_at<std::byte>(into, size, "into"), Timeout(timeout));
  });
}

tenure_status tenure_claim_release(tenure_claim* claim, int64_t timeout, bool* released) {
  return guarded([&] {
    const bool by_this_call = required(claim, "claim")->release(Timeout(timeout));
    if (released != nullptr) *released = by_this_call;
  });
}

tenure_status tenure_claim_release_blocks(tenure_claim* claim, const uint64_t* blocks, size_t count,
                                          int64_t timeout, uint64_t* released) {
  return guarded([&] {
    const auto listed = span_at<const uint64_t>(blocks, count, "blocks");
    const uint64_t by_this_call = required(claim, "claim")->release_blocks(listed, Timeout(timeout));
    if (released != nullptr) *released = by_this_call;
  });
}

tenure_status tenure_claim_give(tenure_claim* claim, unsigned head, const char* tag, int64_t timeout) {
  return tenure_claim_give_for(claim, head, tag, tenure::kDefaultOfferLifetime.count(), timeout);
}

tenure_status tenure_claim_give_for(tenure_claim* claim, unsigned head, const char* tag, int64_t lifetime,
                                    int64_t timeout) {
  return guarded([&] {
    required(claim, "claim")->give(head, required(tag, "tag"), Timeout(timeout), Timeout(lifetime));
  });
}

void tenure_claim_free(tenure_claim* claim) { delete claim; }

tenure_status tenure_worker_buffer(tenure_worker* worker, size_t size, tenure_buffer** buffer) {
  return guarded([&] {
    required(worker, "worker");
    required(buffer, "buffer");
    *buffer = new tenure_buffer{tenure::Worker::buffer(size)};
  });
}

tenure_status tenure_worker_share_memory(tenure_worker* worker, int fd, void* data, size_t size,
                                         tenure_buffer** buffer) {
  return guarded([&] {
    required(worker, "worker");
    required(buffer, "buffer");
    *buffer = new tenure_buffer{tenure::Worker::share_memory(fd, span_at<std::byte>(data, size, "data"))};
  });
}

void* tenure_buffer_data(const tenure_buffer* buffer) { return buffer == nullptr ? nullptr : buffer->data(); }

void tenure_buffer_free(tenure_buffer* buffer) { delete buffer; }
