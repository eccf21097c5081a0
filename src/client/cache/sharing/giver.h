// Gives a leaving host's shared values to the other members, in parcels.
#pragma once

#include <list>

#include "client/cache/left_file.h"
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

  enum class Haste : uint8_t {
    kNone,
    kDeadline,  // at which the machine stops, and loses all that is left
    kLastCall,  // that is near, so no value waits for one on a silent device
  };

  // It goes on with the last keeper's parcels.
  Giver(const std::filesystem::path& agent_socket, const Parcel::Parts& parts, Lender& lender);

  // REQUIRES: no room is reserved from now until it has stopped.
  Outlook give_more(Haste haste);
  // True once its parcels have ended, or are sealed and late.
  bool stop();
  // Carries on with the parcels that there are. True if there are any.
  bool step();
  void take(const KeepersLetter& letter);
  // Whether some parcel's blocks are being made ready, or given.
  bool is_packing() const;
  // The values in its parcels that the store lacks.
  uint32_t carried() const;
  // For a keeper that will stop in a moment.
  void expect_successor();
  // Ends its parcels. It leaves those that have been given to the next keeper, if it expects one, and then
  // returns true.
  bool suspend();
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

  // What a Stock stands on.
  struct Premises {
    std::map<Era, size_t> prompt;
    std::vector<Era> refusing;
    uint64_t inheritances = 0;
    bool forsakes = false;
    bool operator==(const Premises&) const = default;
  };

  void begin_round();
  void restock_after(const Parcel& parcel);
  void settle(const Parcel& parcel);
  void count_displaced(Share& share, uint64_t count);
  void check_share(Head heir, const Bid& bid, std::span<const HeirsEra> eras);
  void doubt_deletes();
  void resume_parcels();
  bool is_fenced_in(Era era);
  Premises premises(Haste haste) const;
  // True if it has begun a new one.
  bool take_stock(Haste haste);
  bool send(Bids::Choice choice, Haste haste);

  const LeftFile transit_file_;  // while it is there, the next keeper too doubts deletes for a while
  const LeftFile parcels_file_;
  const Parcel::Parts parts_;
  Lender& lender_;
  std::optional<Bids> bids_;  // until it is stopped
  Instant began_at_;
  Instant next_round_;
  std::optional<Stock> stock_;
  Premises premises_;
  bool stock_is_old_ = false;  // a round has begun since
  bool stock_awaits_writers_ = false;
  bool has_successor_ = false;
  uint32_t saved_values_ = 0;
  Grant grant_;
  std::list<Parcel> parcels_;
  std::map<Head, Share> shares_;
  Tally tally_;
  Instant doubts_until_;
};

}  // namespace tenure::cache
