#include "client/worker/middle/transfer.h"

#include <algorithm>

namespace tenure::worker {
namespace {

// Pieces that fit a core's cache and fill one of the device's chunks, and enough of them under way to keep
// the link busy.
constexpr uint64_t kPieceBytes = 256 << 10;
constexpr unsigned kPiecesAtOnce = 8;

uint64_t piece_at(uint64_t offset, uint64_t rest) {
  return std::min(rest, kPieceBytes - offset % kPieceBytes);
}

// It lives for as long as a channel holds one of its handlers.
class Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(std::shared_ptr<DeviceTenancy> tenancy, Handle handle, uint64_t start, RawRuns runs, Buffer buffer,
           Done<> done)
      : tenancy_(std::move(tenancy)),
        handle_(std::move(handle)),
        start_(start),
        runs_(std::move(runs)),
        buffer_(std::move(buffer)),
        call_(std::move(done)) {}

  Cancel begin(Duration timeout) {
    timeout_ = timeout;
    start_timeout();
    if (handle_) turns_before_ = handle_->begin_access();
    advance();
    return std::shared_ptr<Cancellable>(shared_from_this(), &call_);
  }

 private:
  DeviceSession& session() const { return tenancy_->session; }
  bool writes() const { return buffer_.writes(); }

  void start_timeout() {
    call_.limit(session().runtime(), session().runtime().now() + timeout_, session().obstacle());
  }

  const RawRun& run_at(uint64_t position) const {
    return *std::prev(std::ranges::upper_bound(runs_, position, {}, &RawRun::position));
  }

  Range range_at(uint64_t position) const {
    if (!handle_) {
      const auto& [first, whole] = run_at(position);
      const Address address = whole.address + (position - first);
      const uint64_t rest = whole.length - (position - first);
      return {address, whole.expect == Word() ? rest : piece_at(raw(address), rest), whole.expect};
    }
    const uint64_t offset = start_ + position;
    const TableEntry& entry = handle_->entries[offset / kBlockBytes];
    return {address_of(entry.block) + offset % kBlockBytes, piece_at(offset, size_of(buffer_) - position),
            entry.word};
  }

  // If the link cannot send a store at once, it copies the bytes into fresh memory, and every other call
  // waits meanwhile.
  bool has_room() const {
    return unanswered_ == 0 ||
           (unanswered_ < kPiecesAtOnce && (!writes() || session().bulk().keeps_up(kPieceBytes)));
  }

  void advance() {
    while (!call_.answered() && !refusal_ && sent_ < size_of(buffer_) && has_room()) {
      ++unanswered_;
      sent_ += send(sent_);
    }
    if (unanswered_ > 0) return;
    refusal_ ? call_.answer(*refusal_) : call_.answer(std::monostate());
    if (handle_) handle_->end_access(turns_before_);
  }

  // After the call has been answered its buffer is gone, but an unanswered store may still land. Any answer
  // on a newer connection proves that it cannot, so a small load takes the store's place.
  uint64_t send(uint64_t position) {
    const bool stand_in = call_.answered();
    const Range range =
        stand_in ? Range{session().layout().header.start, sizeof(uint64_t)} : range_at(position);
    const bool stores = writes() && !stand_in;
    session().bulk().send(
        stores ? Op::kStore : Op::kLoad, bytes_of(range),
        stores ? buffer_.bytes(position, range.length, gathered_) : ByteView(),
        [self = shared_from_this(), position](const ReplyView& reply) { self->settle(position, reply); });
    return range.length;
  }

  void settle(uint64_t position, const ReplyView& reply) {
    if (session().should_retry(reply.status, reply.cause)) {
      // Nothing stops a raw store's block from being released and claimed again, so resending the store could
      // overwrite a later holder's data.
      if (writes() && !handle_) {
        call_.answer(unavailable("the connection broke; the store may or may not have landed"));
      }
      if (!call_.answered() || (writes() && handle_)) {
        send(position);
        return;
      }
    } else if (reply.status == Status::kNoMemory) {
      refusal_ = Error(Failure::kUnavailable, std::string(explain(reply.status)), "memory");
    } else if (reply.status != Status::kOk) {
      call_.answer(session().lost() ? why_lost(session()) : error_for(reply.status, reply.cause));
    } else if (!writes() && !call_.answered()) {
      buffer_.fill(position, reply.payload.first(range_at(position).length));
    }
    if (position > 0 && !handle_ && !call_.answered() && run_at(position).position == position)
      start_timeout();
    --unanswered_;
    advance();
  }

  const std::shared_ptr<DeviceTenancy> tenancy_;
  const Handle handle_;  // none for a raw access
  const uint64_t start_;
  const RawRuns runs_;
  const Buffer buffer_;
  OpenCall<> call_;
  Bytes gathered_;
  std::optional<Error> refusal_;  // told once no piece is under way, so that nothing lands after it
  Duration timeout_{};
  uint64_t turns_before_ = 0;
  uint64_t sent_ = 0;
  unsigned unanswered_ = 0;
};

}  // namespace

Cancel transfer(Handle handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done) {
  std::shared_ptr<DeviceTenancy> tenancy = handle->tenancy;
  if (tenancy->session.lost()) return fail(done, fenced(tenancy->session.cause()));
  if (handle->let_go) return fail(done, not_held());
  for (uint64_t index = offset / kBlockBytes; index * kBlockBytes < offset + size_of(buffer); ++index) {
    if (!handle->holds(index)) return fail(done, not_held());
  }
  return make_recycled<Transfer>(std::move(tenancy), std::move(handle), offset, RawRuns(), std::move(buffer),
                                 std::move(done))
      ->begin(timeout);
}

Cancel transfer_raw(std::shared_ptr<DeviceTenancy> tenancy, RawRuns runs, Buffer buffer, Duration timeout,
                    Done<> done) {
  return make_recycled<Transfer>(std::move(tenancy), nullptr, 0, std::move(runs), std::move(buffer),
                                 std::move(done))
      ->begin(timeout);
}

}  // namespace tenure::worker
