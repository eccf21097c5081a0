#include "device/memory/control_area.h"

#include "core/protocol/clearing.h"
#include "core/protocol/grace.h"
#include "device/memory/members.h"

namespace tenure::device {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

// Copies the bytes that `out`, which starts at `address`, has in common with a word.
void overlay(std::span<std::byte> out, Address address, Address word_address, uint64_t word) {
  const uint64_t start = raw(std::max(address, word_address));
  const uint64_t end = raw(std::min(address + out.size(), word_address + kWordBytes));
  if (start >= end) return;
  std::memcpy(&out[start - raw(address)], &bytes_of(word)[start - raw(word_address)], end - start);
}

Address word_below(Address address) { return Address{raw(address) / kWordBytes * kWordBytes}; }

// memcpy, but never tearing a word that another lane is writing.
void copy_words(const Memory& memory, Address address, std::span<std::byte> out) {
  for (const Address edge : {word_below(address), word_below(address + (out.size() - 1))}) {
    const bool whole = edge >= address && edge + kWordBytes <= address + out.size();
    if (!whole) overlay(out, address, edge, get(memory.at<uint64_t>(edge)));
  }
  const Address first = word_below(address + (kWordBytes - 1));
  const uint64_t* from = &memory.at<uint64_t>(first);
#pragma GCC unroll 8
  for (size_t offset = raw(first) - raw(address); offset + kWordBytes <= out.size(); offset += kWordBytes) {
    const uint64_t word = get(*from++);
    std::memcpy(&out[offset], &word, kWordBytes);
  }
}

// Other keepers evict by these. A former member may still say which rules it follows.
bool is_for_members(const Layout& layout, const Range& range) {
  if (!layout.stakes.contains(range.address)) return layout.ages.contains(range.address);
  return range.address + range.length >
         layout.stakes.at(layout.stakes.index_of(range.address)) + sizeof(StakesFront::version);
}

// A worker may still stand in for an agent that stopped long ago, and must not cut what a later one asked
// for.
DeviceTime grace_given(const Call& call, DeviceTime standing, DeviceTime asked) {
  return std::min(call.caller.role == Role::kWorker ? std::max(standing, asked) : asked, call.now + kGrace);
}

// A giver of 0.6.0 picks among the first eight unused records, and would try those until its timeout.
void hide_kept_records(const Caller& caller, const Layout& layout, Address address,
                       std::span<std::byte> out) {
  using Inbox = std::array<OfferState, kOffersPerHead>;
  if (out.size() != sizeof(Inbox) || caller.role != Role::kWorker || !layout.offers.contains(address) ||
      layout.offers.index_of(address) / kOffersPerHead == raw(caller.head))
    return;
  auto inbox = read_as<Inbox>(out);
  const auto is_unused = [](OfferState state) { return state.stage() == OfferStage::kUnused; };
  const std::span kept = std::span(inbox).subspan(kOffersOfOthers);
  if (std::ranges::count_if(std::span(inbox).first(kOffersOfOthers), is_unused) >= std::ssize(kept)) return;
  std::ranges::replace_if(kept, is_unused, OfferState().moved_to(OfferStage::kWriting, 0));
  std::ranges::copy(bytes_of(inbox), out.begin());
}

}  // namespace

// The record around that address, if parties store several of its words at once, and others load them. With
// no length, its address is that of the next such record.
Range ControlArea::unit_at(Address address) const {
  const Layout& layout = memory_.layout();
  Range found{Address{UINT64_MAX}, 0};
  const auto look_at = [&]<typename Record>(const Region<Record>& region, uint64_t records = 1) {
    if (region.contains(address))
      found = {region.at(region.index_of(address) / records * records), records * sizeof(Record)};
    if (address < region.start && found.length == 0) found.address = std::min(found.address, region.start);
  };
  look_at(layout.labels, kMaxSlots);
  look_at(layout.requests);
  look_at(layout.records, kMaxSlots);
  look_at(layout.figures);
  look_at(layout.wide_figures);
  look_at(layout.drain_reports);
  look_at(layout.ages);
  look_at(layout.stakes);
  return found;
}

void ControlArea::load_whole_units(Address address, std::span<std::byte> out) const {
  if (out.size() <= kWordBytes) return copy_out(address, out);
  while (!out.empty()) {
    const Range unit = unit_at(address);
    const size_t length = std::min(out.size(), raw(unit.address) + unit.length - raw(address));
    std::unique_lock lock(lock_of(address), std::defer_lock);
    if (unit.length > 0) lock.lock();
    copy_out(address, out.first(length));
    address = address + length;
    out = out.subspan(length);
  }
}

SpinLock& ControlArea::lock_of(Address address) const {
  const Region<OfferState>& offers = memory_.layout().offers;
  if (offers.contains(address)) return offer_locks_[offers.index_of(address)];
  // One lock covers a head's whole policy, which may lie across two lines.
  const Region<PolicyRecord>& policy = memory_.layout().policy;
  if (policy.contains(address)) address = policy.at(policy.index_of(address));
  if (const Range unit = unit_at(address); unit.length > 0) address = unit.address;
  return line_locks_[raw(address) / kLineBytes % kLineLocks];
}

Status ControlArea::log(const Call& call, Op op, Status result, const Range& range) {
  staging_.note(call, call.record(op, result, raw(range.address), range.length));
  return result;
}

uint64_t ControlArea::word_at(Address address) const {
  uint64_t word = 0;
  copy_out(address, room_of(word));
  return word;
}

Status ControlArea::load(const Call& call, const Range& range, std::span<std::byte> out) {
  if (log(call, Op::kLoad, call.standing, range) != Status::kOk) return call.standing;
  if (memory_.layout().offer_bodies.contains(range.address)) {
    load_bodies(range.address, out);
  } else {
    load_whole_units(range.address, out);
    hide_kept_records(call.caller, memory_.layout(), range.address, out);
  }
  return Status::kOk;
}

void ControlArea::copy_backed(Address address, std::span<std::byte> out) const {
  const Region<HeadRecord>& heads = memory_.layout().heads;
  while (!out.empty()) {
    size_t length = out.size();
    if (heads.contains(address)) {
      const uint64_t head = heads.index_of(address);
      length = std::min(length, raw(heads.at(head + 1)) - raw(address));
      census_.read_counts(Head{} + head, [&] { copy_words(memory_, address, out.first(length)); });
    } else {
      if (address < heads.start) length = std::min(length, raw(heads.start) - raw(address));
      copy_words(memory_, address, out.first(length));
    }
    address = address + length;
    out = out.subspan(length);
  }
}

void ControlArea::copy_out(Address address, std::span<std::byte> out) const {
  for (size_t done = 0; done < out.size();) {
    const Address start = address + done;
    const Memory::Stretch stretch = memory_.stretch_at(start);
    const std::span part = out.subspan(done, std::min(out.size() - done, raw(stretch.end) - raw(start)));
    if (stretch.backed) {
      copy_backed(start, part);
    } else {
      std::memset(part.data(), 0, part.size());
    }
    done += part.size();
  }

  // These two are kept by lane, since every request would otherwise write one cache line.
  const Address header = memory_.layout().header.start;
  if (address >= header + offsetof(ControlHeader, admitting)) return;
  overlay(out, address, header + offsetof(ControlHeader, free), census_.free());
  overlay(out, address, header + offsetof(ControlHeader, rejections), staging_.rejections());
}

Status ControlArea::store(const Call& call, const Range& range, ByteView bytes) {
  if (memory_.layout().offer_bodies.contains(range.address)) return store_body(call, range, bytes);
  Status status =
      call.verdict(may_store(call.caller, memory_.layout(), range.address, range.length) &&
                   (!is_for_members(memory_.layout(), range) || Members(memory_).has(call.caller)));
  if (status == Status::kOk && !memory_.back(range.address, range.length)) status = Status::kNoMemory;
  if (log(call, Op::kStore, status, range) != Status::kOk) return status;
  bool is_news = copy_in(call, range.address, bytes);
  if (range.address == memory_.layout().heads.at(raw(call.caller.head)) + offsetof(HeadRecord, beat)) {
    note_beat(call);
  }
  if (memory_.layout().records.contains(range.address)) {
    const Address record =
        memory_.layout().records.at(Layout::slot_index(call.caller.head, call.caller.slot));
    WorkerRecord told;
    copy_out(record, room_of(told));
    if (told.has(WorkerRecord::kDenied)) put(memory_.head(call.caller.head).wanted_at, call.now);
    is_news = told.mood() == WorkerRecord::Mood::kBusy;
  }
  if (is_news) news_.note(range.address, range.length);
  return status;
}

void ControlArea::note_beat(const Call& call) {
  HeadRecord& record = memory_.head(call.caller.head);
  // However late a worker's beat is, it must not pass for that of an agent that came back.
  if (call.caller.role == Role::kWorker) {
    put(stood_in_[Layout::slot_index(call.caller.head, call.caller.slot)], 1);
    const std::lock_guard lock(
        lock_of(memory_.layout().heads.at(raw(call.caller.head)) + offsetof(HeadRecord, grace_until)));
    if (get(record.grace_until) != DeviceTime())
      put(record.grace_until, std::max(get(record.grace_until), call.now));
  }
  put(record.heard_at, call.now);
}

// The first word of a record, which as a rule is its date, comes last. So neither a kill nor a load of the
// header finds a fresh date on old contents.
bool ControlArea::copy_in(const Call& call, Address address, ByteView bytes) {
  bool changes = false;
  for (Address end = word_below(address + (bytes.size() + kWordBytes - 1)); end > address;) {
    const Address last = word_below(Address{raw(end) - 1});
    const Range unit = unit_at(last);
    const Address first = unit.length > 0 ? std::max(unit.address, word_below(address)) : last;
    const std::lock_guard lock(lock_of(last));
    while (end > first) {
      end = Address{raw(end) - kWordBytes};
      changes |= put_word(call, end, address, bytes);
    }
    if (const Region<WorkerRecord>& records = memory_.layout().records; records.contains(first))
      put(memory_.at(records, records.index_of(first)).stored, call.now);
  }
  return changes;
}

// The part of a store that falls in the word `at`. REQUIRES: that word's lock.
bool ControlArea::put_word(const Call& call, Address at, Address address, ByteView bytes) {
  const Layout& layout = memory_.layout();
  const uint64_t start = raw(std::max(at, address));
  const uint64_t before = get(memory_.at<uint64_t>(at));
  uint64_t word = before;
  std::memcpy(reinterpret_cast<std::byte*>(&word) + (start - raw(at)), &bytes[start - raw(address)],
              raw(std::min(address + bytes.size(), at + kWordBytes)) - start);
  if (at == layout.heads.at(raw(call.caller.head)) + offsetof(HeadRecord, grace_until)) {
    word = std::bit_cast<uint64_t>(
        grace_given(call, std::bit_cast<DeviceTime>(before), std::bit_cast<DeviceTime>(word)));
  } else if (at == layout.header.start + offsetof(ControlHeader, wanted) && !call.caller.is_manager()) {
    auto wish = std::bit_cast<RunWish>(word);
    wish.head = call.caller.head;
    word = std::bit_cast<uint64_t>(wish);
  }
  put(memory_.at<uint64_t>(at), word);
  return word != before;
}

// Each body is read under its offer's lock, since clearing the offer gives its memory to another.
void ControlArea::load_bodies(Address address, std::span<std::byte> out) const {
  const Layout& layout = memory_.layout();
  while (!out.empty()) {
    const uint64_t offer = layout.offer_bodies.index_of(address);
    const uint64_t length = std::min(out.size(), raw(layout.offer_bodies.at(offer + 1)) - raw(address));
    const std::lock_guard lock(lock_of(layout.offers.at(offer)));
    bodies_.read(address, out.first(length));
    address = address + length;
    out = out.subspan(length);
  }
}

Status ControlArea::store_body(const Call& call, const Range& range, ByteView bytes) {
  const Layout& layout = memory_.layout();
  const uint64_t offer = layout.offer_bodies.index_of(range.address);
  const Address state = layout.offers.at(offer);
  const std::lock_guard lock(lock_of(state));
  const OfferState seen(word_at(state));
  Status status = call.verdict(seen.bits() == range.expect.bits(), Status::kMismatch);
  if (status == Status::kOk) {
    status = call.verdict(range.address + range.length <= layout.offer_bodies.at(offer + 1) &&
                          may_write_body(call.caller, seen));
  }
  if (status == Status::kOk && !bodies_.make_room(range.address, range.length)) status = Status::kNoMemory;
  if (log(call, Op::kStore, status, range) == Status::kOk) bodies_.write(range.address, bytes);
  return status;
}

Status ControlArea::judge(const Call& call, const Cas& cas, uint64_t seen) {
  if (call.standing != Status::kOk || seen != cas.expect) return call.verdict(false, Status::kMismatch);
  const Layout& layout = memory_.layout();
  Incarnation fenced_through{};
  if (layout.heads.contains(cas.address)) {
    fenced_through =
        get(memory_.at(layout.heads, layout.heads.index_of(cas.address)).tenancy).fenced_through();
  }
  if (!may_swap(call.caller, layout, cas.address, seen, cas.desired, fenced_through)) return Status::kDenied;
  // Nobody would clear up an offer to a head that has never attached.
  if (layout.offers.contains(cas.address) && OfferState(cas.desired).stage() == OfferStage::kWriting &&
      !get(memory_.at(layout.heads, layout.offers.index_of(cas.address) / kOffersPerHead).tenancy)
           .is_live()) {
    return Status::kDenied;
  }
  return memory_.back(cas.address, kWordBytes) ? Status::kOk : Status::kNoMemory;
}

void ControlArea::swap(const Call& call, const Cas& cas, uint32_t index, Answer& misses) {
  const std::lock_guard lock(lock_of(cas.address));
  const uint64_t seen = word_at(cas.address);
  const Status status = log(call, Op::kCas, judge(call, cas, seen), {cas.address, 1});
  if (status != Status::kOk) return misses.append(Miss{.index = index, .status = status, .seen = seen});
  put(memory_.at<uint64_t>(cas.address), cas.desired, std::memory_order_seq_cst);  // a drain may follow
  if (cas.desired != seen) news_.note(cas.address, kWordBytes);

  const Layout& layout = memory_.layout();
  if (!layout.offers.contains(cas.address)) return;
  const uint64_t record = layout.offers.index_of(cas.address);
  census_.cancel_pledge(record);
  if (OfferState(cas.desired).stage() == OfferStage::kUnused) bodies_.blank(layout.offer_bodies.at(record));
}

}  // namespace tenure::device
