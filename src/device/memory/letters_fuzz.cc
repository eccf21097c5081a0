// Two members and an outsider send any letters and touch any hints, between fences, releases and hang-ups.
// Each fills its block with its own mark. Whatever they do, a letter brings only its sender's marks, to a
// live member.
#include <fuzzer/FuzzedDataProvider.h>

#include "device/memory/testing_letters.h"

namespace tenure::device {
namespace {

constexpr uint16_t kOutsider = 2;
constexpr uint64_t kMarkedBytes = 128 << 10;

void insist(bool condition) {
  if (!condition) std::abort();
}

char mark_of(Head head) { return static_cast<char>('a' + raw(head)); }

class Fuzzer : public Rig {
 public:
  explicit Fuzzer(FuzzedDataProvider& input)
      : Rig({.blocks = 4, .members = first_members(2)}), input_(input) {
    for (uint16_t head = 0; head <= kOutsider; ++head) {
      const Client& own = workers_.emplace_back(worker(head));
      claim(own, head);
      own.store(block(head), std::string(kMarkedBytes, mark_of(Head{head})));
      for (const uint16_t box : {0, 1}) parties_.emplace_back(*this, own).listen(box);
    }
  }

  void step() {
    Correspondent& party = parties_[small(parties_.size() - 1)];
    const Client& own = workers_[raw(party.identity().head)];
    const std::array<std::function<void()>, 13> steps{
        [&] { party.listen(number()); },
        [&] { post(party); },
        [&] { take(party); },
        [&] { collect(own); },
        [&] { party.command(Op::kRecall, passed_[small(passed_.size() - 1)].range.expect); },
        [&] { party.command(Op::kRecall, small(letters_)); },
        [&] { party.send(Op::kListen + small(2), input_.ConsumeBytes<std::byte>(small(96))); },
        [&] { party = Correspondent(*this, own); },
        [&] { fence(own); },
        [&] { release(own, raw(party.identity().head)); },
        [&] { claim(own, small(3)); },
        [&] { device->tend_memory(kStart + 1s * small(30)); },
        [&] { touch_hints(party); }};
    steps.at(small(steps.size() - 1))();
    drain();
  }

 private:
  uint64_t small(uint64_t most) { return input_.ConsumeIntegralInRange<uint64_t>(0, most); }
  uint64_t number(uint64_t most = 2) {
    return small(7) == 0 ? input_.ConsumeIntegral<uint64_t>() : small(most);
  }

  void post(const Correspondent& from) {
    std::vector<Range> ranges(small(3));
    for (Range& range : ranges) range = {block(small(3)) + number(), number(kMarkedBytes), word(small(3))};
    const BoxAddress to{static_cast<Head>(number()), static_cast<BoxNumber>(number())};
    if (from.post(to, std::string(100, 'n'), ranges, ++letters_) != Status::kOk) return;
    insist(from.identity().head != Head{kOutsider} && to.head != Head{kOutsider});
  }

  void take(const Correspondent& party) {
    const auto part = party.take();
    if (!part) return;
    const Head head = party.identity().head;
    insist(head != Head{kOutsider} && part->bytes.size() <= kShortLetterBytes);
    for (const Range& range : part->passed) passed_.push_back({part->label.from.head, head, range});
    if (part->label.part == Delivery::Part::kBytes) check(part->label.from.head, head, part->bytes);
  }

  void collect(const Client& worker) {
    const auto& [sender, receiver, whole] = passed_[small(passed_.size() - 1)];
    const Range range{whole.address + number(), number(whole.length), whole.expect};
    const Reply reply = worker.send(Op::kLoad, bytes_of(range));
    if (reply.status() != Status::kOk) return;
    insist(worker.identity().head == receiver);
    check(sender, receiver, reply.text());
  }

  void check(Head sender, Head receiver, const std::string& bytes) {
    insist(record(raw(receiver)).tenancy.is_live() && record(raw(sender)).tenancy.is_live());
    insist(bytes.find_first_not_of({mark_of(sender), '\0'}) == std::string::npos);
  }

  void touch_hints(const Correspondent& party) {
    const std::array places{layout.clear_epochs.start, layout.cache_hints.start,
                            layout.cache_hints.at(layout.cache_hints.count - 1), layout.keepers.start};
    const Address address = places.at(small(3)) + number(256);
    const Status status = small(1) == 0 ? party.load(address, number(256)).status()
                                        : party.swap({Cas{address, number(), number()}});
    insist(status != Status::kOk || !layout.is_cache_area(address) ||
           party.identity().head != Head{kOutsider});
  }

  struct Passed {
    Head sender{};
    Head receiver{};
    Range range;
  };

  FuzzedDataProvider& input_;
  std::vector<Passed> passed_{{.receiver = Head{kOutsider + 1}, .range = {Address{}, 1, Word(3)}}};
  std::vector<Client> workers_;
  std::vector<Correspondent> parties_;
  uint64_t letters_ = 0;
};

}  // namespace
}  // namespace tenure::device

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  tenure::device::Fuzzer fuzzer(input);
  while (input.remaining_bytes() > 0) fuzzer.step();
  return 0;
}
