// Any ask, to a keeper that has a private value and a shared one: it must enclose and erase only the shared.
// Any answers, to an asker: it must stay within its buffers, and leave only zeros after a miss.
#include <fuzzer/FuzzedDataProvider.h>

#include "client/cache/digest.h"
#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/testing.h"

namespace tenure::cache {
namespace {

void insist(bool condition) {
  if (!condition) std::abort();
}

uint64_t number(FuzzedDataProvider& input, uint64_t usual) {
  return input.ConsumeIntegralInRange<uint64_t>(0,
                                                input.ConsumeIntegral<uint8_t>() == 255 ? UINT64_MAX : usual);
}

void ask(FuzzedDataProvider& input) {
  static TestHolder holder;
  const std::array names{holder.name("private"), TestHolder::shared_name("shared")};
  for (const HashedKey& name : names) insist(holder.index->find(name, 1s) || holder.put(name, kBlockBytes));
  Bytes note = copy_of(bytes_of(Ask{static_cast<Errand>(number(input, 8)), number(input, 3)}));
  for (uint64_t keys = input.ConsumeIntegralInRange(0, 4); keys > 0; --keys) {
    append(note, bytes_of(AskedKey{names.at(input.ConsumeBool() ? 1 : 0).hash, number(input, 1),
                                   number(input, 4 * kBlockBytes)}));
  }
  note.resize(note.size() - input.ConsumeIntegralInRange(0, 1));
  const DraftAnswer draft = holder.answer(note);
  for (const DraftLetter& letter : draft.letters) {
    for (const Range& range : letter.ranges)
      insist(range.address >= Address{kBlockBytes} && !draft.lent.empty());
  }
  holder.store->loans().take_back(draft.lent);
  insist(holder.find("private").has_value());
}

void answer(FuzzedDataProvider& input) {
  constexpr uint64_t kRoom = 4;
  const Bytes ones(2 * kRoom, std::byte{1});
  std::array<Bytes, 2> buffers{Bytes(kRoom), Bytes(kRoom)};
  const std::array<std::span<std::byte>, 2> rooms{buffers[0], buffers[1]};
  std::array<Sought, 2> keys{{{{.most = kRoom}, std::span(rooms).first(1)},
                              {{.least = kRoom, .most = kRoom}, std::span(rooms).last(1)}}};
  Answers answers(1 << 20, TestPasses::run_of);
  answers.expect(0, Head{}, Errand::kGet, std::array{&keys.front(), &keys.back()});
  while (input.remaining_bytes() > 0) {
    Delivery label{number(input, 0),
                   0,
                   {static_cast<Head>(number(input, 0))},
                   static_cast<Delivery::Part>(number(input, 4))};
    Bytes bytes;
    while (input.ConsumeBool()) {
      const uint64_t size = number(input, kRoom + 1);
      append(bytes, bytes_of(AnswerPart{
                        static_cast<uint32_t>(number(input, 2)), static_cast<Finding>(number(input, 3)), size,
                        digest_of<const std::byte>(std::array{ByteView(ones)}, std::min(size, kRoom)),
                        number(input, kRoom), number(input, kRoom)}));
    }
    Bytes enclosed(input.ConsumeIntegralInRange<size_t>(0, kRoom + 1), std::byte{1});
    while (input.ConsumeBool())
      append(enclosed, bytes_of(Range{Address{number(input, 1)}, number(input, kRoom), Word(3)}));
    append(bytes, enclosed);
    label.enclosed = input.ConsumeBool() ? enclosed.size() : number(input, kRoom);
    answers.take(number(input, 1) % kMaxDevices, label, bytes);  // no letter states its device
  }
  answers.finish(TestPasses{std::string(kRoom, '\1')});
  insist(answers.are_complete());
  for (const Sought& key : keys) {
    const uint64_t filled = key.finding == Finding::kEnclosed ? key.size : 0;
    insist(key.finding != Finding::kEnclosed || key.asked.takes(filled));
    insist(std::ranges::count(key.parts[0].subspan(filled), std::byte{1}) == 0);
  }
}

}  // namespace
}  // namespace tenure::cache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? tenure::cache::ask(input) : tenure::cache::answer(input);
  return 0;
}
