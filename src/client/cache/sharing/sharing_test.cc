#include <gtest/gtest.h>

#include "client/cache/digest.h"
#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/ask_queues.h"
#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/testing.h"

namespace tenure::cache {
namespace {

using enum Finding;

class Lending : public testing::Test, public TestHolder {};

TEST_F(Lending, APrivateValueCannotBeAskedForEvenByItsHash) {
  ASSERT_TRUE(put(name("k"), 100));
  for (const Errand errand : {Errand::kFind, Errand::kTouch, Errand::kGet, Errand::kErase}) {
    const DraftLetter letter = answer(errand, name("k")).letters.at(0);
    EXPECT_EQ(std::tuple(letter.parts.at(0).finding, letter.parts[0].size, letter.ranges.size()),
              std::tuple(kAbsent, 0U, 0U));
  }
  EXPECT_EQ(present("k"), "k");
}

TEST_F(Lending, LentBytesAreNotReusedUntilTheirLettersHaveEnded) {
  supply.share = 1;
  ASSERT_TRUE(put(shared_name("k"), kBlockBytes));
  const DraftAnswer first = answer(Errand::kGet, shared_name("k"));
  const DraftAnswer second = answer(Errand::kGet, shared_name("k"));
  for (const DraftAnswer* ending : {&first, &second}) {
    EXPECT_FALSE(set("p", 1));
    store->close();  // which waits for no local reader
    EXPECT_FALSE(set("p", 1));
    EXPECT_EQ(store->loans().wanted(), std::set{ending->lent.at(0)});
    store->loans().take_back(ending->lent);
  }
  EXPECT_TRUE(set("p", kBlockBytes));
}

TEST_F(Lending, ASetWaitsForItsLentVictimAndEvictsNoOther) {
  supply.share = 8;
  std::vector<EntryId> lent;
  for (const char* key : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    ASSERT_TRUE(put(shared_name(key), kBlockBytes));
    lent.push_back(answer(Errand::kGet, shared_name(key)).lent.at(0));
  }
  EXPECT_FALSE(set("p", kBlockBytes));
  store->loans().take_back(lent);
  EXPECT_TRUE(set("p", kBlockBytes));
  EXPECT_EQ(store->values(), 8);
}

TEST_F(Lending, AReplacedValueIsNotCalledBackWhileThereIsOtherRoom) {
  ASSERT_TRUE(put(shared_name("k"), 100));
  const Range lent = answer(Errand::kGet, shared_name("k")).letters.at(0).ranges.at(0);
  for (int sets = 0; sets < 3; ++sets) {
    ASSERT_TRUE(put(shared_name("k"), 100));
    EXPECT_NE(answer(Errand::kGet, shared_name("k")).letters.at(0).ranges.at(0).address, lent.address);
  }
  EXPECT_TRUE(store->loans().wanted().empty());
}

TEST_F(Lending, AValueOnADeviceThatTheAskerLacksKeepsItsHint) {
  ASSERT_TRUE(put(shared_name("k"), 100));
  EXPECT_EQ(answer(Errand::kGet, shared_name("k"), 0b10).letters.at(0).parts.at(0).finding, kOutOfReach);
}

TEST_F(Lending, EveryHitGoesThroughTheValuesOwnDevice) {
  for (const uint64_t size : {0, 100}) {
    ASSERT_TRUE(put(shared_name("k"), size));
    for (const Errand errand : {Errand::kFind, Errand::kTouch, Errand::kGet}) {
      const DraftLetter letter = answer(errand, shared_name("k"), 0b11, 1).letters.at(0);
      EXPECT_EQ(std::tuple(letter.device, letter.parts.at(0).finding, letter.parts[0].size),
                std::tuple(0U, errand == Errand::kGet ? kEnclosed : kThere, size));
    }
  }
}

TEST_F(Lending, AValueIsFoundOnlyIfEachOfItsDevicesPassesTheAnswerOn) {
  device_count = 2;
  ASSERT_TRUE(put(shared_name("k"), 2 * kBlockBytes));
  for (const Errand errand : {Errand::kFind, Errand::kTouch}) {
    for (const size_t lost : {0, 1, 2}) {
      Sought key;
      Answers answers(2 * kBlockBytes, TestPasses::run_of);
      answers.expect(7, Head{1}, errand, std::array{&key});
      for (const DraftLetter& letter : answer(errand, shared_name("k"), 0b11).letters) {
        if (letter.device != lost) answers.take(letter.device, {7, 0, {Head{1}}}, bytes_of_all(letter.parts));
      }
      EXPECT_TRUE(answers.finish(TestPasses()).empty());
      EXPECT_EQ(key.finding, lost < device_count ? kOutOfReach : kThere);
    }
  }
}

TEST_F(Lending, SmallValuesGoInShortLettersAndLargeOnesTogether) {
  Bytes note = copy_of(bytes_of(Ask{Errand::kGet, 1}));
  for (int key = 0; key < 100; ++key) {
    ASSERT_TRUE(put(shared_name(std::to_string(key)), key % 10 == 0 ? 50'000 : 4096));
    append(note, bytes_of(AskedKey{shared_name(std::to_string(key)).hash, 0, UINT64_MAX}));
  }
  const std::vector<DraftLetter> letters = answer(note).letters;
  EXPECT_EQ(letters.size(), 5);
  for (const DraftLetter& letter : letters) {
    uint64_t bytes = bytes_of_all(letter.parts).size();
    for (const Range& range : letter.ranges) bytes += range.length;
    EXPECT_EQ(bytes <= kShortLetterBytes, letter.parts.at(0).size == 4096);
  }
}

TEST_F(Lending, AnEmptyValueHoldsABlockOnlyIfItIsShared) {
  ASSERT_TRUE(put(name("k"), 0));
  EXPECT_EQ(store->block_count(), 0);
  ASSERT_TRUE(put(shared_name("k"), 0));
  store->tend();
  EXPECT_EQ(store->block_count(), 1);
  EXPECT_TRUE(index->erase(shared_name("k")));
  store->close();
  EXPECT_EQ(std::tuple(store->block_count(), store->value_bytes()), std::tuple(0U, 0U));
}

TEST_F(Lending, AKeeperThatBequeathsErasesButPromisesNothing) {
  ASSERT_TRUE(put(shared_name("k"), 100));
  index->header().bequeaths = 1;
  for (int asks = 0; asks < 2; ++asks)
    EXPECT_EQ(answer(Errand::kErase, shared_name("k")).letters.at(0).parts.at(0).finding, kOutOfReach);
  EXPECT_EQ(answer(Errand::kFind, shared_name("k")).letters.at(0).parts.at(0).finding, kAbsent);
}

TEST_F(Lending, AKeeperThatInheritsCallsNoValueAbsent) {
  index->header().inherits = 1;
  EXPECT_EQ(answer(Errand::kErase, shared_name("k")).letters.at(0).parts.at(0).finding, kOutOfReach);
}

// One key, with room for eight bytes, is asked of head 1.
class Asking : public testing::Test {
 protected:
  Asking() { answers_.expect(7, Head{1}, Errand::kGet, std::array{&key_}); }

  static AnswerPart part(uint64_t offset, uint64_t length, uint64_t size = 6) {
    const std::array value{bytes_of_all(std::string_view("abcdef"))};
    return {0, kEnclosed, size, digest_of<const std::byte>(value, 6), offset, length};
  }
  void letter(size_t device, const AnswerPart& part, std::string_view bytes,
              Delivery label = {7, 0, {Head{1}}}) {
    take(device, label, Delivery::Part::kBytes, part, bytes_of_all(bytes));
  }
  // For the bytes from `address` on of "abcdef".
  void pass(size_t device, const AnswerPart& part, uint64_t address) {
    take(device, {7, 0, {Head{1}}}, Delivery::Part::kPass, part,
         bytes_of(Range{Address{address}, part.length, Word(3)}));
  }
  void take(size_t device, Delivery label, Delivery::Part kind, const AnswerPart& part, ByteView enclosed) {
    label.part = kind;
    label.enclosed = enclosed.size();
    Bytes bytes = copy_of(bytes_of(part));
    append(bytes, enclosed);
    answers_.take(device, label, bytes);
  }
  std::string outcome() {
    answers_.finish(TestPasses{"abcdef"});
    std::ranges::replace(buffer_, '\0', '0');
    return (key_.finding == kEnclosed ? "hit " : "miss ") + buffer_;
  }

  std::string buffer_ = "........";
  std::span<std::byte> room_ = std::as_writable_bytes(std::span(buffer_));
  Sought key_{{.most = 8}, {&room_, 1}};
  Answers answers_{1 << 20, TestPasses::run_of};
};

TEST_F(Asking, AValueComesThroughSeveralDevicesInAnyOrder) {
  letter(1, part(4, 2), "ef");
  EXPECT_FALSE(answers_.are_complete());
  letter(0, part(0, 4), "abcd");
  EXPECT_TRUE(answers_.are_complete());
  EXPECT_EQ(outcome(), "hit abcdef..");
}

TEST_F(Asking, OtherTicketsAndSendersAreIgnored) {
  letter(0, part(0, 6), "abcdef", {8, 0, {Head{1}}});
  letter(0, part(0, 6), "abcdef", {7, 0, {Head{2}}});
  EXPECT_EQ(outcome(), "miss ........");
}

TEST_F(Asking, WrongBytesAreZeroed) {
  letter(0, part(0, 6), "abcdeX");
  EXPECT_EQ(outcome(), "miss 000000..");
}

TEST_F(Asking, ALetterThatIsCutShortMissesAtOnce) {
  letter(0, part(0, 3), "abc");
  take(1, {7, 0, {Head{1}}}, Delivery::Part::kCutShort, part(3, 3), {});
  EXPECT_TRUE(answers_.are_complete());
  EXPECT_EQ(outcome(), "miss 000000..");
  EXPECT_TRUE(key_.was_cut);
}

TEST_F(Asking, AValueComesPartlyByPasses) {
  pass(0, part(4, 2), 4);
  letter(1, part(1, 3), "bcd");
  pass(2, part(0, 1), 0);
  EXPECT_EQ(outcome(), "hit abcdef..");
}

TEST_F(Asking, APassThatHasEndedLeavesZerosAndIsWorthAnotherAsk) {
  pass(0, part(0, 3), 0);
  pass(1, part(3, 3), 100);
  EXPECT_EQ(outcome(), "miss 000000..");
  EXPECT_TRUE(key_.was_cut);
}

TEST_F(Asking, PartsThatOverlapAreRefused) {
  pass(0, part(0, 3), 0);
  pass(1, part(2, 3), 3);
  EXPECT_EQ(outcome(), "miss 000000..");
}

TEST_F(Asking, AValueLargerThanItsRoomIsRefused) {
  letter(0, part(0, 9, 9), "abcdefghi");
  EXPECT_EQ(outcome(), "miss ........");
}

TEST_F(Asking, APartPastItsValuesEndIsRefused) {
  letter(0, part(5, 2), "fg");
  EXPECT_EQ(outcome(), "miss ........");
}

TEST(AskQueues, AFloodWaitsBehindItsOwnAnswersAndTakesBoundedMemory) {
  AskQueues queues;
  Instant now{};
  std::map<Head, std::vector<AskQueues::Turn>> answered;
  const auto serve = [&] {
    queues.serve(now,
                 [&](const auto& ask, const auto& turn) { answered[ask.label.from.head].push_back(turn); });
  };
  for (size_t asks = 0; asks < 3 * AskQueues::kMostWaiting; ++asks) queues.add(0, {.from = {Head{1}}}, {});
  queues.add(0, {.from = {Head{2}}}, {});
  serve();
  EXPECT_EQ(answered[Head{1}].size(), AskQueues::kMostUnderWay);
  EXPECT_EQ(answered[Head{2}].size(), 1);
  answered[Head{1}].front().reset();
  serve();
  EXPECT_EQ(answered[Head{1}].size(), AskQueues::kMostUnderWay + 1);
  for (; !queues.empty(); now += AskQueues::kLongestTurn) serve();  // their device is silent
  EXPECT_EQ(answered[Head{1}].size(), AskQueues::kMostWaiting);
}

TEST(HintDevice, OnlyTheKeysOfADeviceThatLeavesMove) {
  const DeviceSet all = DeviceSet().set();
  std::array<int, kMaxDevices> counts{};
  for (size_t key = 0; key < 200 * counts.size(); ++key) {
    const KeyHash hash = TestHolder::shared_name(std::to_string(key)).hash;
    const size_t device = hint_device(hash, all);
    ++counts.at(device);
    ASSERT_EQ(hint_device(hash, DeviceSet(all).reset(3)) == device, device != 3);
  }
  EXPECT_GT(std::ranges::min(counts), 140);
}

// Hosts of different releases must agree on it.
TEST(SharedNames, AreAsTheFormatSays) {
  const CacheOptions options{.name_space = "llama", .shared = true};
  EXPECT_EQ(KeyNames(options, ClearEpoch{5}).shared("key").hash,
            (KeyHash{0xfad5558912da8738, 0x1c6acb6c57d38d5d}));
}

}  // namespace
}  // namespace tenure::cache
