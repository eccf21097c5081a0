// For tests, the fuzzer and the benchmark: a device on a file of its own, driven as its clients would.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <vector>

#include "core/protocol/layout.h"
#include "device/memory/device.h"

namespace tenure::device {

inline constexpr DeviceTime kStart{1'000'000s};

struct Reply : ReplyBuffer {
  std::span<std::byte> prepare(size_t size) override {
    if (frame.size() < size) frame.resize(size);
    return frame;
  }
  void commit(size_t size) override { committed = size; }

  ReplyHeader header() const { return read_as<ReplyHeader>(frame); }
  Status status() const { return header().status; }
  ByteView payload() const { return ByteView(frame).first(committed).subspan(sizeof(ReplyHeader)); }
  std::string text() const { return {reinterpret_cast<const char*>(payload().data()), payload().size()}; }
  std::vector<Miss> misses() const { return read_all<Miss>(payload()); }

  Bytes frame;
  size_t committed = 0;
  DeviceTime due{};
};

struct VectorSink : log::Sink {
  DeviceTime saved_through() const override { return through; }
  void append(std::span<const log::Record> more, DeviceTime stamp) override {
    records.insert(records.end(), more.begin(), more.end());
    through = stamp;
  }
  std::vector<log::Record> records;
  DeviceTime through{};
};

// One session on one lane.
struct Client {
  Reply send(Op op, ByteView payload) const {
    Reply reply;
    reply.due = device->execute(lane, session, op, payload, reply, now);
    return reply;
  }
  template <typename Command>
  Status command(Op op, const Command& command) const {
    return send(op, bytes_of(command)).status();
  }

  Reply load(Address address, uint64_t length, Word expect = {}) const {
    return send(Op::kLoad, bytes_of(Range{address, length, expect}));
  }
  template <typename T>
  T read(Address address) const {
    const Reply reply = load(address, sizeof(T));
    if (reply.status() != Status::kOk) throw std::runtime_error(std::string(name_of(reply.status())));
    return read_as<T>(reply.payload());
  }
  Reply send_store(Address address, ByteView bytes, Word expect = {}) const {
    Bytes payload = copy_of(bytes_of(Range{address, bytes.size(), expect}));
    append(payload, bytes);
    return send(Op::kStore, payload);
  }
  Status store(Address address, std::string_view text, Word expect = {}) const {
    return send_store(address, bytes_of_all(text), expect).status();
  }
  Status store(Address address, uint64_t word) const { return send_store(address, bytes_of(word)).status(); }

  Reply batch(const std::vector<Cas>& entries) const { return send(Op::kCas, bytes_of_all(entries)); }
  // The request's status, or else its first miss's.
  Status swap(const std::vector<Cas>& entries) const {
    const Reply reply = batch(entries);
    return reply.misses().empty() ? reply.status() : reply.misses().front().status;
  }
  Status swap(Address address, uint64_t expect, uint64_t desired) const {
    return swap({{address, expect, desired}});
  }

  const Identity& identity() const { return session.identity; }
  Owner holder() const { return Owner::holder(identity().head, identity().incarnation, identity().slot); }
  Owner offeree() const { return Owner::offeree(identity().head, identity().incarnation); }
  Client on(unsigned other_lane) const { return {device, session, static_cast<Lane>(other_lane), now}; }
  Client at(DeviceTime time) const { return {device, session, lane, time}; }

  Device* device = nullptr;
  Session session;
  Lane lane{};
  DeviceTime now = kStart;
};

// The first so many heads, as members of the pool-wide cache.
inline MemberSettings first_members(unsigned count, uint32_t holder = 0) {
  MemberSettings members;
  for (Head head{}; raw(head) < count; head = head + 1) members[head] = MemberSetting::seed(holder, true);
  return members;
}

// So that threads may share it.
inline Session without_news(Session session) {
  session.news = {};
  return session;
}

class Rig {
 public:
  explicit Rig(DeviceOptions settings = {}) : options(std::move(settings)) {
    static std::atomic<unsigned> count = 0;
    options.memory = fmt::format("/dev/shm/tenure-rig-{}-{}", getpid(), count++);
    unlink(options.memory.c_str());  // a killed test that had this process id may have left it
    if (options.blocks == 0) options.blocks = 1100;  // three segments, the last one short
    layout = Layout(options.blocks);
    open();
    start_admitting();
  }
  Rig(const Rig&) = delete;
  ~Rig() { unlink(options.memory.c_str()); }

  // Stops the device if it runs, and starts it on the same file. Earlier clients are then no good.
  void open(DeviceTime now = kStart) {
    device.reset();
    options.id_if_new = options.id_if_new + 1;
    device.emplace(options, now);
    manager = {&*device, without_news(admit({.role = Role::kManager}, now).session)};
  }
  // As a lone manager that is ready.
  void answer_start() const {
    const auto question = static_cast<uint32_t>(Roll::of(header()).question);
    manager.store(Roll::at(layout), Setting(1, 0, 1).bits());
    manager.send_store(Roll::at(layout, offsetof(Roll, answers)), bytes_of(ManagerAnswer{question, 0, 1, 1}));
  }
  void start_admitting() const {
    manager.swap(layout.header.start + offsetof(ControlHeader, admitting), 0, 1);
  }

  Admission admit(Identity identity, DeviceTime now = kStart) {
    if (identity.device == DeviceId{}) identity.device = device->info().id;
    return device->admit(Lane{}, identity, now);
  }
  Client connect(const Identity& identity) {
    const Admission admission = admit(identity);
    if (admission.status != Status::kOk) throw std::runtime_error(std::string(name_of(admission.status)));
    return {&*device, without_news(admission.session)};
  }
  Client newcomer(uint16_t head) { return connect({.head = Head{head}, .role = Role::kAgent}); }
  Status try_attach(uint16_t head) {
    return newcomer(head).command(Op::kAttach, Attach{record(head).tenancy, ++nonces_});
  }
  // The agent of a new incarnation.
  Client attach(uint16_t head) {
    require(try_attach(head));
    return connect({.incarnation = record(head).tenancy.number(), .head = Head{head}, .role = Role::kAgent});
  }
  // A worker in a new epoch of that slot.
  Client join(const Client& agent, uint8_t slot = 0) {
    Identity identity = agent.identity();
    identity.role = Role::kWorker;
    identity.slot = Slot{slot};
    identity.epoch = slot_record(raw(identity.head), slot).tenancy.number() + 1;
    require(agent.command(Op::kOpenSlot, SlotCommand{identity.epoch, identity.slot}));
    return connect(identity);
  }
  Client worker(uint16_t head) { return join(attach(head)); }
  Status fence(const Client& victim, FenceCause cause = FenceCause::kOperator) const {
    return manager.command(Op::kFence,
                           Fence{victim.identity().incarnation, 0, victim.identity().head, cause});
  }
  static Status fence_slot(const Client& agent, const Client& worker) {
    return agent.command(Op::kFenceSlot, SlotCommand{worker.identity().epoch, worker.identity().slot});
  }
  // `field` is an offset in PolicyRecord.
  void set_policy(uint16_t head, size_t field, uint32_t value) const {
    const auto seen = manager.read<Setting>(layout.policy.at(head) + field);
    require(manager.swap(layout.policy.at(head) + field, seen.bits(),
                         Setting(seen.counter() + 1, 0, value).bits()));
  }

  std::vector<Word> words(uint32_t first, uint64_t count) const {
    return read_all<Word>(manager.load(layout.table.at(first), count * sizeof(Word)).payload());
  }
  Word word(uint32_t block) const { return words(block, 1).at(0); }
  ControlHeader header() const { return manager.read<ControlHeader>(layout.header.start); }
  HeadRecord record(uint16_t head) const { return manager.read<HeadRecord>(layout.heads.at(head)); }
  SlotRecord slot_record(uint16_t head, uint8_t slot) const {
    return manager.read<SlotRecord>(layout.slots.at(Layout::slot_index(Head{head}, Slot{slot})));
  }

  // The CASes that pass some blocks, as they stand now, to `next`.
  std::vector<Cas> passing(Owner next, uint32_t first, uint32_t count = 1) const {
    std::vector<Cas> entries;
    for (const Word seen : words(first, count)) {
      entries.push_back({layout.table.at(first++), seen.bits(), seen.passed_to(next).bits()});
    }
    return entries;
  }
  Status pass(const Client& by, Owner next, uint32_t first, uint32_t count = 1) const {
    return by.swap(passing(next, first, count));
  }
  Status claim(const Client& by, uint32_t first, uint32_t count = 1) const {
    return pass(by, by.holder(), first, count);
  }
  Status release(const Client& by, uint32_t first, uint32_t count = 1) const {
    return pass(by, Owner(), first, count);
  }

  // The records that no earlier call returned.
  std::span<const log::Record> drain() {
    const size_t count = device->drain_log(sink, kStart);
    return std::span(sink.records).last(count);
  }

  // What the counts, or a replay of the whole log, say that the table does not; or nothing.
  std::string disagreement() {
    const std::vector<Word> table = words(0, layout.blocks);
    drain();
    if (replay() != table) return "the log";
    if (header().free != static_cast<BlockCount>(std::ranges::count_if(table, &Word::is_free))) return "free";
    for (Segment segment{}; raw(segment) < layout.segments(); segment = segment + 1) {
      const auto part = std::span(table).subspan(raw(first_block_of(segment)), layout.blocks_in(segment));
      const auto taken = std::ranges::count_if(part, std::not_fn(&Word::is_free));
      if (manager.read<Occupancy>(layout.occupancy.at(raw(segment))) != taken) return "occupancy";
    }
    for (uint16_t head = 0; head < header().heads_seen; ++head) {
      if (!counts_agree(head, table)) return fmt::format("the counts of head {}", head);
    }
    return {};
  }

  DeviceOptions options;
  Layout layout;
  std::optional<Device> device;
  Client manager;
  VectorSink sink;

 private:
  std::vector<Word> replay() const {
    std::vector<Word> table(layout.blocks);
    for (const log::Record& entry : sink.records) {
      const Address address{entry.address};
      if (entry.op != Op::kCas || entry.result != Status::kOk || !layout.table.contains(address)) continue;
      for (Word& word : std::span(table).subspan(layout.table.index_of(address), entry.length)) {
        word = word.passed_to(entry.after);
      }
    }
    return table;
  }

  bool counts_agree(uint16_t head, const std::vector<Word>& table) const {
    const HeadRecord kept = record(head);
    HeadRecord counted{};
    std::array<BlockCount, kMaxSlots> by_slot{};
    for (const Word word : table) {
      const Owner owner = word.owner();
      if (word.is_free() || raw(owner.head()) != head) continue;
      if (!kept.tenancy.is_live() || !owner.names(Head{head}, kept.tenancy.number())) {
        ++counted.stale;
      } else if (owner.state() == BlockState::kOffered) {
        ++counted.offered;
      } else {
        ++counted.owned;
        ++by_slot.at(raw(owner.slot()));
      }
    }
    const auto slots = manager.read<std::array<SlotRecord, kMaxSlots>>(layout.slots.at(head * kMaxSlots));
    return std::ranges::equal(slots, by_slot, {}, &SlotRecord::owned) && kept.owned == counted.owned &&
           kept.offered == counted.offered && kept.stale == counted.stale;
  }

  static void require(Status status) {
    if (status != Status::kOk) throw std::runtime_error(std::string(name_of(status)));
  }
  uint64_t nonces_ = 0;
};

inline Address block(uint32_t number) { return address_of(Block{number}); }

}  // namespace tenure::device
