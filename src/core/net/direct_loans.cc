#include "core/net/direct_loans.h"

#include <ranges>

#include "core/net/leash.h"
#include "core/net/socket.h"

namespace tenure::net {
namespace {

// Less is over before another thread has heard of it.
constexpr size_t kLeastDirect = 16 << 10;
constexpr size_t kLeastPart = kBlockBytes / kMostSpots;  // on average
constexpr Duration kLookInterval = 1s;
constexpr Duration kReachHolds = 50ms;
// After a break, which the region's pages may have caused.
constexpr Duration kRest = 1s;

bool all_parts(const Loan& loan, const auto& is_good) {
  const auto is_empty_or_good = [&is_good](ByteView part) { return part.empty() || is_good(part); };
  return std::ranges::all_of(loan.body, is_empty_or_good) &&
         std::ranges::all_of(loan.place, is_empty_or_good);
}

}  // namespace

DirectLoans::DirectLoans(Runtime& runtime, Pipe& pipe)
    : runtime_(runtime), socket_(pipe.socket()), board_(pipe.ring()->board()) {}

DirectLoans::~DirectLoans() {
  if (!process_.is_this() || lent_.empty()) return;
  revoke_if([](const Lent& /*lent*/) { return true; });
  for (const std::shared_ptr<SharedRegion>& region : windows_) {
    if (region) region->rests_until = runtime_.now() + kRest;
  }
}

bool DirectLoans::reach(const Loan& loan) {
  const size_t parts = loan.body.size() + loan.place.size();
  return size_of_all(loan.body) + size_of_all(loan.place) >= parts * kLeastPart &&
         all_parts(loan, [this](ByteView part) { return spot_of(part).has_value(); });
}

bool DirectLoans::send_lifeline() try {
  const auto no_forks = UnforkedFd::hold_off_forks();
  PipeEnds ends = make_pipe();
  if (send_some(socket_, bytes_of(Board::kLifeline), ends.reading) <= 0) return false;
  lifeline_.keep(std::move(ends.writing));
  return true;
} catch (const std::system_error&) {
  return false;  // the ring needs no descriptor
}

void DirectLoans::follow_cpu_set() {
  if (runtime_.now() < reach_holds_until_) return;
  reach_holds_until_ = runtime_.now() + kReachHolds;
  const cpu_set_t reach = reachable_cores();
  if (CPU_EQUAL(&reach, &board_->reach)) return;
  board_->reach = reach;
  outdated_.set();
}

std::optional<Spot> DirectLoans::spot_of(ByteView part) {
  for (uint32_t window = 0; window < windows_.size(); ++window) {
    const SharedRegion* const region = windows_[window].get();
    if (region == nullptr || !region->holds(part)) continue;
    follow_cpu_set();
    if (board_->windows[window].answer != Board::Answer::kMapped || outdated_[window]) return std::nullopt;
    return Spot{static_cast<uint64_t>(part.data() - region->bytes.data()), static_cast<uint32_t>(part.size()),
                window};
  }
  offer(part);
  return std::nullopt;
}

void DirectLoans::offer(ByteView part) {
  std::shared_ptr<SharedRegion> region = region_of(part);
  if (!region || runtime_.now() < region->rests_until.load()) return;
  follow_cpu_set();
  withdraw_unwanted();
  const size_t window = std::ranges::find(windows_, nullptr) - windows_.begin();
  // An offer keeps its file's memory for as long as the device is away.
  const auto is_unanswered = [this](size_t other) {
    return windows_[other] && board_->windows[other].answer == Board::Answer::kNone;
  };
  if (window == windows_.size() ||
      std::ranges::any_of(std::views::iota(size_t{0}, windows_.size()), is_unanswered))
    return;
  if (!lifeline_.fd() && !send_lifeline()) return;
  outdated_.reset(window);
  board_->windows[window].offset = region->offset;
  board_->windows[window].size = region->bytes.size();
  board_->windows[window].answer = Board::Answer::kNone;
  if (tell(window, region->file)) windows_[window] = std::move(region);
}

bool DirectLoans::tell(size_t window, const Fd& file) const {
  const uint8_t note = (file ? Board::kOffer : Board::kWithdrawal) + window;
  return send_some(socket_, bytes_of(note), file) > 0;
}

// One that was refused is offered again when it is next used, after a rest.
void DirectLoans::withdraw_unwanted() {
  uint64_t named = 0;
  for (const Lent& lent : lent_) named |= lent.windows;
  for (size_t window = 0; window < windows_.size(); ++window) {
    std::shared_ptr<SharedRegion>& region = windows_[window];
    const Board::Answer answer = board_->windows[window].answer;
    if (!region || answer == Board::Answer::kNone || (named >> window & 1) != 0) continue;
    if (answer == Board::Answer::kMapped && !region->ended && !outdated_[window]) continue;
    region->rests_until = runtime_.now() + kRest;
    if (tell(window, {})) region.reset();
  }
  if (next_look_) return;
  next_look_ = runtime_.after(kLookInterval, [this] {
    next_look_.reset();
    if (std::ranges::count(windows_, nullptr) < std::ssize(windows_)) withdraw_unwanted();
  });
}

std::optional<Bytes> DirectLoans::lend(uint64_t request, const Range& range, Loan& loan) {
  if (range.length < kLeastDirect || lent_.size() == board_->revoked.size()) return std::nullopt;
  Bytes payload = copy_of(bytes_of(DirectRequest{range, next_leash_}));
  uint64_t named = 0;
  const auto add = [&](ByteView part) {
    const std::optional<Spot> spot = spot_of(part);
    if (!spot) return false;
    append(payload, bytes_of(*spot));
    named |= uint64_t{1} << spot->window;
    return payload.size() <= kMostDirectBytes;
  };
  if (!all_parts(loan, add)) return std::nullopt;
  lent_.push_back({request, loan.lender, std::move(loan.on_moved), loan.body.empty(), next_leash_, named});
  board_->revoked[next_leash_++] = 0;
  return payload;
}

void DirectLoans::settle(uint64_t request, ReplyView& reply) {
  if (lent_.empty() || lent_.front().request != request) return;
  // The link is about to close, and the region to rest.
  if (reply.status == Status::kReplaced) return;
  const Lent lent = std::move(lent_.front());
  lent_.pop_front();
  if (reply.status != Status::kOk) return;
  reply.placed = lent.is_load;
  if (lent.on_moved) lent.on_moved();
}

void DirectLoans::revoke(const void* lender) {
  revoke_if([lender](const Lent& lent) { return lent.lender == lender; });
}

void DirectLoans::revoke_if(const auto& is_meant) {
  bool found = false;
  for (Lent& lent : lent_) {
    if (!is_meant(lent)) continue;
    found = true;
    lent.lender = nullptr;
    lent.on_moved = nullptr;
    board_->revoked[lent.leash] = 1;
  }
  if (found) stop_revoked_copies(*board_, socket_);
}

}  // namespace tenure::net
