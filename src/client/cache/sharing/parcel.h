// Some blocks on their way to one heir, at the giver's end. model/leave.pml has the rules.
//
// The heir promises to take them. The giver zeroes their gaps, seals them so that gets turn to the heir,
// gives them, and sends their manifest. It forgets their values on the heir's receipt. A refused give undoes
// the seal.
//
// No time ends a parcel that has been given: it waits for its heir, and a keeper that stops leaves it to the
// next.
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

  // What a keeper leaves to the next of one that has been given. The manifest follows.
  struct Saved {
    uint64_t ticket = 0;
    Era via{};
    uint64_t promise = 0;
    Instant dated_at;
    uint64_t manifest_bytes = 0;
    uint32_t values = 0;
    uint32_t first_offers = 0;
    Head heir{};
    Head first_heir{};
    uint32_t may_ask_again = 0;
  };

  // If it `forsakes` values on a silent device, those that it severs count as out of reach.
  Parcel(const Parts& parts, Bids::Choice choice, bool forsakes);
  // Unless the host has been on a roll meanwhile, only the heir's promise has kept deletes in doubt.
  Parcel(const Parts& parts, const Saved& saved, Bytes manifest, bool was_on_roll);
  Parcel(const Parcel&) = delete;
  ~Parcel() { stop_.request_stop(); }

  const Bids::Choice& choice() const { return choice_; }
  const std::map<BlockId, Permit>& blocks() const { return blocks_; }
  std::vector<BlockId> ids() const;  // of those
  uint64_t ticket() const { return ticket_; }
  Era via() const { return via_; }
  Stage stage() const { return stage_; }
  int rounds() const { return rounds_; }  // without progress
  int unanswered() const { return unanswered_; }
  bool is_of_copies() const { return !choice_.copies.empty(); }
  // Its values that the store lacks, since it has been saved for one keeper by another.
  uint32_t carried() const { return is_saved_ ? listed_ : 0; }
  Outcome outcome() const { return outcome_; }
  const Receipt& receipt() const { return receipt_; }

  void begin_round(bool heir_bids);
  void take_bid(const Terms& terms);
  void step();
  // REQUIRES: it is wiped, and deletes are told that values are in transit.
  void seal();
  // The heir has taken the blocks of some devices and refused the rest, as when its own drain began between
  // them. With another heir, the first forwards its part. With none, the values on both sides are severed.
  // REQUIRES: it is split.
  void redirect(const std::optional<Bids::Choice>& other);
  // It does nothing once it is sealed.
  void call_off();
  // From now on it asks the heir to hold its promise for the next keeper.
  void expect_successor();
  // Waits for its thread. It is then given, or has ended.
  void halt();
  // What has been given counts as lost.
  void abandon();
  // For the next keeper. The store forgets the values. REQUIRES: its blocks are given.
  Bytes save();

 private:
  struct Destination {
    Head head{};
    std::string tag;
    Duration lifetime{};
  };
  struct Shipment {
    std::vector<Claim> kept;  // of one block each
    uint32_t offers = 0;
  };

  void enter(Stage stage);
  void write();
  void post(Head heir, Bytes note) { parts_.mailroom.send({heir, ticket_, via_, std::move(note)}); }
  void post_part(uint64_t offset, uint64_t bytes);
  void stream_manifest(const Bid& bid, bool is_new_promise);
  void take_receipt(const Terms& terms);
  void ship_to_heir(std::vector<PermitRun> dirty, bool renews);
  void begin_wipe();
  void end_wipe();
  void begin_give();
  void end_give();
  void announce();
  void send_manifest();
  void end(Outcome outcome);
  bool still_holds() const;
  static Shipment ship(Worker& worker, std::vector<Claim> claims, std::vector<PermitRun> dirty, bool renews,
                       const Destination& to, const std::stop_token& stop);

  const Parts parts_;
  Bids::Choice choice_;
  const uint64_t ticket_;
  std::map<BlockId, Permit> blocks_;  // once they are given, only those that were
  Era via_{};                         // so its letters end if this host is fenced there
  Stage stage_ = Stage::kProposed;
  Instant entered_at_;
  int rounds_ = 0;
  int unanswered_ = 0;  // rounds
  const CacheEvent severing_ = CacheEvent::kAskedBack;
  bool is_saved_ = false;
  const bool may_ask_again_ = true;  // for a promise
  bool has_successor_ = false;
  bool is_called_off_ = false;
  uint64_t promise_ = 0;
  std::vector<ValuePiece> wiped_;
  std::vector<Claim> claims_;
  uint32_t offers_ = 0;
  const Head first_heir_ = choice_.heir;
  uint32_t first_offers_ = 0;  // to that one
  int redirections_ = 0;
  Store::Sealed sealed_;
  Bytes manifest_;       // as of entered_at_
  uint32_t listed_ = 0;  // its values, but for the erased
  uint64_t sent_ = 0;    // this and the next are of its bytes
  uint64_t received_ = 0;
  int stalled_ = 0;  // rounds in which the heir has answered, and received no more
  Outcome outcome_{};
  Receipt receipt_;
  std::stop_source stop_;
  std::future<bool> wiping_;
  std::future<Shipment> giving_;
};

}  // namespace tenure::cache
