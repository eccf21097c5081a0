// Finds free blocks of one kind in a device's summaries: which ranges to load, and what their bytes say.
// docs/formats/placement.md gives the whole picture.
//
// Small claims keep to the lowest free blocks, and all others to those above, so that long stretches stay
// free. Within its part each search starts at random, so that parties seldom see the same blocks.
#pragma once

#include <absl/functional/function_ref.h>

#include "control/offers/table_session.h"
#include "core/protocol/gaps.h"

namespace tenure::offers {

// Each search that finds too little is followed by a wider one.
enum class Reach : uint8_t { kUsual, kWider, kMarkedToo, kAskedToo };

// Free blocks in the order of their addresses, and adjacent if they are for runs.
using Piece = std::vector<FreeBlock>;

class Finder {
 public:
  enum Kind : uint8_t { kSmall, kLarge, kShortRun, kLongRun };
  static constexpr BlockCount kLargestSmall = 2 * kSegmentBlocks;
  static constexpr Kind kind_of(BlockCount blocks, bool contiguous) {
    if (contiguous) return blocks < kSegmentBlocks ? kShortRun : kLongRun;
    return blocks <= kLargestSmall ? kSmall : kLarge;
  }
  // Room for claims of `each` blocks, up to `total`.
  struct Wish {
    BlockCount each;
    BlockCount total;
  };
  using Avoids = absl::FunctionRef<bool(Block first, uint32_t blocks)>;

  Finder(TableSession& session, Kind kind) : session_(session), kind_(kind) {}
  bool finds_runs() const { return kind_ >= kShortRun; }

  // Appends what to load next. Scattered blocks take one load. Runs take two: the gaps, and then the words.
  void ask(std::span<const Wish> wishes, Reach reach, const Room& room, Duration round_trip,
           std::vector<Range>& ranges);
  // Takes the bytes of those ranges off the front. Nothing, if the search needs its second load.
  std::optional<std::vector<Piece>> learn(ByteView& bytes, DeviceTime now, Avoids avoids);
  bool is_halfway() const { return !stretches_.empty(); }
  bool awaits_gaps() const { return finds_runs() && records_ > 0; }
  // No stretch in the gaps that it loaded last was longer.
  BlockCount longest() const { return longest_; }
  void note_lost_race();

 private:
  void ask_for_gaps(BlockCount small_part, std::vector<Range>& ranges);
  void ask_for_words(std::span<const Wish> wishes, std::vector<Range>& ranges);
  void learn_gaps(ByteView& bytes, Avoids avoids);
  std::vector<Piece> learn_words(ByteView& bytes, DeviceTime now);
  size_t view() const { return raw(reach_ < Reach::kMarkedToo ? View::kUnmarked : View::kAll); }
  uint64_t random_below(uint64_t end) const {
    return session_.runtime().random() % std::max<uint64_t>(end, 1);
  }
  uint64_t spread() const { return session_.runtime().now() < racing_until_ ? spread_ : 1; }

  TableSession& session_;
  const Kind kind_;
  Reach reach_{};
  uint32_t first_ = 0, records_ = 0;  // of the list or the gaps that are being loaded
  uint32_t above_small_ = 0;
  BlockCount shortest_ = 0, longest_ = 0;
  std::vector<Stretch> stretches_;  // between a run's two loads
  std::vector<Stretch> places_;     // during the second
  uint64_t spread_ = 1;
  Instant racing_until_ = Instant::min();
};

// The CASes that keep others off some blocks for a while.
class Marks {
 public:
  explicit Marks(const Layout& layout) : groups_(layout.marks) {}

  void add(const Piece& piece, DeviceTime now, Duration life);
  std::span<const Cas> cases() const { return cases_; }
  // Drops the blocks whose CASes are among those misses.
  void drop_lost(ByteView misses, Piece& piece) const;

 private:
  Address group_of(const FreeBlock& each) const { return groups_.at(raw(each.block) / Mark::kBlocks); }

  Region<Mark> groups_;
  std::vector<Cas> cases_;
};

// If the session's host could have such a run, a manager then asks holders to make room for it.
void wish_for_run(TableSession& session, BlockCount blocks);

}  // namespace tenure::offers
