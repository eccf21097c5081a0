#include "client/cache/sharing/mailroom.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>

#include <numeric>

#include "client/cache/sharing/hint_moves.h"
#include "control/pool/policy.h"

namespace tenure::cache {
namespace {

constexpr Duration kCensusLasts = 500ms;
constexpr size_t kMostPublishedAtOnce = 16 * kMostHintsAtOnce;  // in a few round trips, and 2 MiB of buckets
constexpr size_t kMostArrivals = 4096;                          // their senders repeat the rest

// Without those that one device shows to be drained or not attached.
std::vector<Head> those_that_may_claim(Lines& lines, std::vector<Head> heads) {
  if (lines.prompt().none()) return heads;
  const size_t device = *members(lines.prompt()).begin();
  const Layout layout = lines.layout(device);
  const absl::Cleanup forget = [&] { lines.forget(&heads); };
  for (const Head head : std::vector(heads)) {
    const Range record{layout.heads.at(raw(head)), sizeof(HeadRecord)};
    lines.send(device, Op::kLoad, bytes_of(record), &heads, [&heads, head](const ReplyView& reply) {
      for (const HeadRecord& host : read_all<HeadRecord>(reply.payload)) {
        if (!host.tenancy.is_live()) std::erase(heads, head);
      }
    });
    const Range policy{layout.policy.at(raw(head)), sizeof(PolicyRecord)};
    lines.send(device, Op::kLoad, bytes_of(policy), &heads, [&heads, head](const ReplyView& reply) {
      for (const PolicyRecord& host : read_all<PolicyRecord>(reply.payload)) {
        if (control::HeadPolicy{.quota = host.quota}.drained()) std::erase(heads, head);
      }
    });
  }
  lines.wait();
  return heads;
}

// Those whose membership one device shows to have ended.
std::vector<Head> former_members(Lines& lines) {
  std::vector<Head> heads;
  const DeviceSet devices = lines.prompt();
  if (devices.none()) return heads;
  const size_t device = *members(devices).begin();
  const Layout& layout = lines.layout(device);
  constexpr size_t kMemberBytes = kMaxHeads * sizeof(MemberSetting);
  constexpr size_t kPolicyBytes = kMaxHeads * sizeof(PolicyRecord);
  const std::array<Range, 2> ranges{
      {{layout.members.start, kMemberBytes}, {layout.policy.start, kPolicyBytes}}};
  const absl::Cleanup forget = [&] { lines.forget(&heads); };
  lines.send(device, Op::kLoad, bytes_of(ranges), &heads, [&heads](const ReplyView& reply) {
    if (reply.payload.size() != kMemberBytes + kPolicyBytes) return;
    for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
      const auto policy = read_as<PolicyRecord>(reply.payload.subspan(kMemberBytes), raw(head));
      if (read_as<MemberSetting>(reply.payload, raw(head)).ends(holder_of(policy.key_floor.value())))
        heads.push_back(head);
    }
  });
  lines.wait();
  return heads;
}

}  // namespace

void Mailroom::send(KeepersLetter letter) {
  const MutexLock lock(mutex_);
  outgoing_.push_back(std::move(letter));
  eventfd_write(work_bell_.get(), 1);
}

std::vector<KeepersLetter> Mailroom::take_arrivals() {
  eventfd_t rings = 0;
  eventfd_read(arrivals_bell_.get(), &rings);
  const MutexLock lock(mutex_);
  return std::exchange(arrivals_, {});
}

std::shared_ptr<const std::atomic<bool>> Mailroom::publish(std::vector<KeyHash> keys) {
  const MutexLock lock(mutex_);
  eventfd_write(work_bell_.get(), 1);
  return publications_.emplace_back(Publication{std::move(keys)}).is_done;
}

Census Mailroom::census() {
  const MutexLock lock(mutex_);
  if (Instant::clock::now() > census_.taken_at + kCensusLasts && !std::exchange(wants_census_, true))
    eventfd_write(work_bell_.get(), 1);
  return census_;
}

void Mailroom::deliver(KeepersLetter letter) {
  const MutexLock lock(mutex_);
  if (arrivals_.size() < kMostArrivals) arrivals_.push_back(std::move(letter));
  eventfd_write(arrivals_bell_.get(), 1);
}

void Mailroom::send_letters(Lines& lines) {
  eventfd_t rings = 0;
  eventfd_read(work_bell_.get(), &rings);
  std::vector<KeepersLetter> letters;
  {
    const MutexLock lock(mutex_);
    letters.swap(outgoing_);
  }
  const std::map<Era, size_t> prompt = lines.standing().prompt;
  for (const KeepersLetter& letter : letters) {
    if (letter.via ? !prompt.contains(*letter.via) : prompt.empty()) continue;
    // The other keeper may not listen at every device.
    const DeviceSet ways =
        letter.via ? DeviceSet().set(prompt.at(*letter.via)) : roll_.ways_to(letter.head, lines.prompt());
    const size_t device =
        *std::next(members(ways).begin(), static_cast<ptrdiff_t>(lines.loop().random() % ways.count()));
    lines.send(device, Op::kLetter,
               write_letter({.ticket = letter.ticket, .to = {letter.head, kKeepersBox}}, letter.note), this,
               [this, head = letter.head](const ReplyView& reply) {
                 const MutexLock lock(mutex_);
                 if (const auto found = census_.members.find(head); found != census_.members.end())
                   found->second.listens = reply.status != Status::kMismatch;
               });
  }
}

bool Mailroom::has_errands() const {
  const MutexLock lock(mutex_);
  return wants_census_ || !publications_.empty();
}

DeviceSet Mailroom::run_errand(Lines& lines) {
  take_census(lines);
  return publish_some(lines);
}

// One that has ended with no value is not on the roll, and may be about to restart. A former member's never
// listens again, though it is on the roll while it runs.
void Mailroom::take_census(Lines& lines) {
  if (const MutexLock lock(mutex_); !wants_census_) return;
  Census census{.taken_at = Instant::clock::now()};
  roll_ = load_roll(lines);
  census.is_whole = (lines.in_pool() & ~roll_.heard & ~lines.refusing()).none();
  for (const Head head : roll_.others) census.members[head].is_on_roll = true;
  std::vector<Head> absent = HintMoves::declarers(lines);
  std::erase_if(absent, [&census](Head head) { return census.members.contains(head); });
  for (const Head head : those_that_may_claim(lines, std::move(absent))) census.members[head];
  for (const Head head : former_members(lines)) census.members.erase(head);
  const MutexLock lock(mutex_);
  for (auto& [head, member] : census.members) member.listens = census_.members[head].listens;
  census_ = std::move(census);
  wants_census_ = false;
  eventfd_write(arrivals_bell_.get(), 1);
}

// A device that is away gets its hints when it is back, and until then the giver's are of no use either.
DeviceSet Mailroom::publish_some(Lines& lines) {
  std::vector<KeyHash> keys;
  std::shared_ptr<std::atomic<bool>> is_done;
  {
    const MutexLock lock(mutex_);
    if (publications_.empty()) return {};
    std::vector<KeyHash>& left = publications_.front().keys;
    keys.assign(left.end() - static_cast<ptrdiff_t>(std::min(left.size(), kMostPublishedAtOnce)), left.end());
    left.resize(left.size() - keys.size());
    if (left.empty()) {
      is_done = publications_.front().is_done;
      publications_.pop_front();
    }
  }
  std::vector<size_t> all(keys.size());
  std::iota(all.begin(), all.end(), 0);
  Hints hints(lines, keys);
  lines.wait();
  const DeviceSet lacking = hints.publish(std::move(all));
  if (is_done) *is_done = true;
  return lacking;
}

}  // namespace tenure::cache
