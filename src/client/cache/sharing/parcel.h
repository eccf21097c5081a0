// Some blocks on their way to one heir, at the giver's end. model/leave.pml has the rules.
//
// The heir promises to take them. The giver zeroes their gaps, seals them so that gets turn to the heir,
// gives them, and sends their manifest. It forgets their values on the heir's receipt. A refused give undoes
// the seal.
//
// A parcel of copies has only the promise, the manifest and the receipt. Its values stay here until then.
#pragma once

#include <future>

#include "client/cache/block_holder.h"
#include "client/cache/sharing/bids.h"

namespace tenure::cache {

class Parcel {
 public:
  struct Parts {
    Worker& worker;
    const Index& index;
    BlockHolder& holder;
    Store& store;
    Mailroom& mailroom;
  };
  enum class Stage : uint8_t { kProposed, kWiping, kWiped, kSealed, kGiving, kSplit, kGiven, kEnded };
  enum class Outcome : uint8_t { kCalledOff, kDeclined, kFailed, kReceived, kLost };
  // What has become of the values that were given.
  struct Receipt {
    uint64_t index = 0;  // the heir's
    std::vector<HeirsEra> adopted;
    uint32_t without_room = 0;
    uint32_t displaced = 0;
    uint32_t lost = 0;
    std::vector<EntryRef> refused;  // copies, for lack of room. They are still here
  };

  Parcel(const Parts& parts, Bids::Choice choice);
  Parcel(const Parcel&) = delete;
  ~Parcel() { stop_.request_stop(); }

  const Bids::Choice& choice() const { return choice_; }
  const std::map<BlockId, Permit>& blocks() const { return blocks_; }
  uint64_t ticket() const { return ticket_; }
  Era via() const { return via_; }
  Stage stage() const { return stage_; }
  int rounds() const { return rounds_; }  // in this stage
  Outcome outcome() const { return outcome_; }
  const Receipt& receipt() const { return receipt_; }

  void begin_round();
  void take_bid(const Terms& terms);
  void step();
  // REQUIRES: it is wiped, and deletes are told that values are in transit.
  void seal();
  // The heir has taken the blocks of some devices and refused the rest, as when its own drain began between
  // them. With another heir, the first forwards its part. With none, the values on both sides are severed.
  // REQUIRES: it is split.
  void redirect(std::optional<Head> heir);
  // It does nothing once it is sealed.
  void call_off();
  // It waits for its thread. What has been given counts as lost.
  void abandon();

 private:
  struct Shipment {
    std::vector<Claim> kept;  // of one block each
    uint32_t offers = 0;
  };

  bool is_of_copies() const { return !choice_.copies.empty(); }
  void enter(Stage stage);
  void write();
  void begin_wipe();
  void end_wipe();
  void begin_give();
  void end_give();
  void announce();
  void send_manifest();
  void end(Outcome outcome);
  bool still_holds() const;
  static Shipment ship(Worker& worker, std::vector<Claim> claims, std::vector<PermitRun> dirty, bool renews,
                       Head heir, const std::string& tag, const std::stop_token& stop);

  const Parts parts_;
  Bids::Choice choice_;
  const uint64_t ticket_;
  std::map<BlockId, Permit> blocks_;  // once they are given, only those that were
  Era via_{};                         // so its letters end if this host is fenced there
  Stage stage_ = Stage::kProposed;
  Instant entered_at_;
  int rounds_ = 0;
  bool is_called_off_ = false;
  uint64_t promise_ = 0;
  std::vector<ValuePiece> wiped_;
  std::vector<Claim> claims_;
  uint32_t offers_ = 0;
  const Head first_heir_ = choice_.heir;
  uint32_t first_offers_ = 0;  // to that one
  int redirections_ = 0;
  Store::Sealed sealed_;
  Bytes manifest_;         // as of entered_at_
  uint64_t received_ = 0;  // of it
  Outcome outcome_{};
  Receipt receipt_;
  std::stop_source stop_;
  std::future<bool> wiping_;
  std::future<Shipment> giving_;
};

}  // namespace tenure::cache
