// What keepers write to each other when one gives its blocks away. docs/formats/cache-sharing.md describes
// it.
#pragma once

#include <optional>

#include "client/cache/sharing/lots.h"
#include "client/cache/sharing/notes.h"

namespace tenure::cache {

inline constexpr size_t kMostSpaces = 1024;  // in one note
// In one parcel, and in one for a keeper of 0.6.0.
inline constexpr size_t kMostCopies = 16384;
inline constexpr size_t kMostCopiesForOld = 4096;
inline constexpr Duration kLongestIdle = 24h * 365 * 100;

enum class Wish : uint64_t {
  kBid = 1,
  kPromise,          // to take the parcel, if there is room for it
  kPromiseEvicting,  // to copy its values over older ones, if nothing has come since the bid
  kPromiseAgain,     // for one that has been given
  kForget,
  kManifest,  // in a ManifestPart
  kForward,   // its offers, which `blocks` counts, to the head in `most_load`
  kHold,      // the promise, for the giver's next keeper
};

// From a leaving host's keeper. The ticket names the parcel, if there is one, and a Bid answers. A
// SpaceInParcel follows for each of its namespaces, and then a uint64_t with Lot::links.
struct Proposal {
  Errand errand = Errand::kInherit;
  Wish wish = Wish::kBid;
  Instant sent_at = Instant::clock::now();  // by the giver's clock
  uint32_t blocks = 0;                      // none if its values are to be copied
  uint32_t most_load = 0;                   // with more, another heir is the better choice
  Duration idle{};                          // for copies, the least of a victim
  uint64_t inheritances = 0;                // in the bid that it goes by
};

struct SpaceInParcel {
  NamespaceId space{};
  uint64_t bytes = 0;
};

// Some of the manifest's bytes follow.
struct ManifestPart {
  Errand errand = Errand::kInherit;
  Wish wish = Wish::kManifest;
  Instant dated_at{};  // the manifest, by the giver's clock
  uint64_t promise = 0;
  uint64_t offset = 0;
  uint64_t total = 0;
  Instant sent_at = Instant::clock::now();  // likewise, and so after the promise was made
};
static_assert(sizeof(Proposal) == 48 && sizeof(ManifestPart) == 56);

struct Bid {
  Errand errand = Errand::kReceipt;
  uint64_t index = 0;         // the id of the heir's
  uint64_t devices = 0;       // a bit for each at which it listens
  uint32_t load = 0;          // the blocks that its cache holds, or has promised to take
  uint32_t room = 0;          // for so many more, by its quota
  uint32_t inheritances = 0;  // so far
  uint16_t is_leaving = 0;    // too
  uint16_t is_busy = 0;       // with a parcel, which its quota may or may not count by now
  uint64_t spare = 0;         // bytes, in that room and in its own blocks
  Duration idle{};            // its oldest value has been
  uint64_t unused = 0;
  // Of the ticket's parcel.
  uint64_t promise = 0;       // 0 if none stands
  uint64_t received = 0;      // bytes of the manifest
  uint16_t eras = 0;          // that follow
  uint16_t fates = 0;         // likewise
  uint32_t is_receipt = 0;    // others can find what it has adopted
  uint32_t without_room = 0;  // of those values, evicted at once
  uint32_t displaced = 0;     // of the giver's earlier ones, evicted for any parcel since the last receipt
};

// One follows a Bid for each era that the heir is in, or has last listened in.
struct HeirsEra {
  Era era{};
  uint64_t adopted = 0;  // of the parcel's values, by their first pieces
};
static_assert(sizeof(Bid) == 96);

// Then one of these for each value of the manifest, in the receipt for copies.
enum class Fate : uint8_t { kFailed, kNoRoom, kCopied };

// And then one of these, for each shared namespace that has a capacity there.
struct HeirsCapacity {
  NamespaceId space{};
  uint64_t bytes = 0;
  uint64_t left = 0;  // of those
  Duration idle{};    // its oldest value has been
};

struct Terms {
  Bytes write() const;
  static Terms read(ByteView note);

  // How many of the lot's blocks it has room for, if each is like the rest.
  BlockCount takes(BlockCount blocks, const BytesBySpace& spaces, uint64_t needed_links) const;
  // For how long its oldest victim has been idle, for so many copies with so many bytes. kLongestIdle if they
  // need no victim.
  Duration victims_idle(NamespaceId space, uint64_t bytes, size_t copies) const;
  bool may_take_any() const { return bid.spare > 0 || bid.idle > 0s; }

  Bid bid;
  std::vector<HeirsEra> eras;
  std::vector<Fate> fates;
  std::vector<HeirsCapacity> capacities;
  std::optional<uint64_t> links;  // that its index has room for. A keeper of 0.6.0 does not say
};

struct Heirloom {
  HashedKey name;
  uint64_t size = 0;
  uint64_t digest = 0;
  Instant used{};
  bool is_erased = false;  // since it was listed, so its bytes are the heir's to wipe
  absl::InlinedVector<ValuePiece, 2> pieces;
  Instant set_at{};
  // A keeper of 0.6.0 must be sent neither.
  Duration life{};   // its namespace's greatest age at the giver, if any
  uint64_t tag = 0;  // which tells its namespace from others with the same id, if known
};

// A parcel's contents. Its pieces' blocks are places in `blocks`.
struct Manifest {
  // Times travel as ages at `now`.
  Bytes write(Instant now) const;
  // Nothing unless each value is shared, and has its own bytes within the blocks, which all differ.
  // It was written no sooner than `doubt` before `now`, and a value must never seem younger than it is.
  static std::optional<Manifest> read(ByteView bytes, Instant now, Duration doubt = {});

  uint32_t offers = 0;           // none if the heir is to copy the values
  std::vector<uint64_t> blocks;  // their numbers in the pool
  std::vector<Heirloom> values;
};

// The bytes of those blocks that none of `pieces` has, in order. REQUIRES: both are in order of place.
std::vector<ValuePiece> gaps_between(std::span<const ValuePiece> pieces, std::span<const BlockId> blocks);

// The uint64_t that may follow a list of records of that size.
std::optional<uint64_t> number_after(ByteView list, size_t record_bytes);

std::string tag_of_parcel(uint64_t ticket);

}  // namespace tenure::cache
