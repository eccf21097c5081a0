// Gives a leaving host's shared values to the other members, one parcel after another.
#pragma once

#include <list>

#include "client/cache/sharing/lender.h"
#include "client/cache/sharing/parcel.h"

namespace tenure::cache {

class Giver {
 public:
  // Changes to the counts of a drain. What the store evicts is not among them.
  struct Tally {
    int64_t passed_on = 0;
    uint32_t without_room = 0;
    uint32_t out_of_reach = 0;
  };
  // For the values that are left.
  enum class Outlook : uint8_t { kOpen, kNoRoom, kOutOfReach };

  // While `transit_file` is there, the next keeper too doubts deletes for a while.
  Giver(std::filesystem::path transit_file, const Parcel::Parts& parts, Lender& lender);

  // REQUIRES: no room is reserved from now until it has stopped.
  Outlook give_more(bool has_deadline);
  // True once its parcels have ended, or are sealed and late.
  bool stop();
  // Carries on with the parcels that there are. True if there are any.
  bool step();
  void take(const KeepersLetter& letter);
  // Gives up on those.
  void abandon();
  Tally take_tally() { return std::exchange(tally_, {}); }

 private:
  // What an heir has taken. It counts as lost if that heir loses it before the departure ends.
  struct Share {
    uint64_t index = 0;
    std::map<Era, uint64_t> values;
    uint32_t displaced = 0;     // of those, by the heir's latest bid. The next receipt would count them
    bool is_confirmed = false;  // since the last parcel
    int unanswered = 0;         // rounds
    Instant grew_at;
  };

  void begin_round();
  void settle(const Parcel& parcel);
  void count_displaced(Share& share, uint64_t count);
  void check_share(Head heir, const Bid& bid, std::span<const HeirsEra> eras);
  void doubt_deletes();
  void find_ways();
  const std::vector<Lot>& lots(BlockCount most);

  const std::filesystem::path transit_file_;
  const Parcel::Parts parts_;
  Lender& lender_;
  std::optional<Bids> bids_;  // until it is stopped
  Instant began_at_;
  Instant next_round_;
  std::map<BlockCount, std::vector<Lot>> lots_;  // by their limit, until a round or a parcel ends
  std::vector<uint64_t> ways_;  // as for loose_values(), and as old as those. All of a lot waits or none
  bool some_lots_wait_ = false;
  bool some_are_shut_off_ = false;
  std::list<Parcel> parcels_;
  std::map<Head, Share> shares_;
  Tally tally_;
  Instant doubts_until_;
};

}  // namespace tenure::cache
