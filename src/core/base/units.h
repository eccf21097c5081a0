// The units of the whole system. Each is a type of its own, so that one cannot be passed as another.
#pragma once

#include <chrono>
#include <cstdint>
#include <type_traits>

namespace tenure {

enum class Head : uint16_t {};         // a host's port on the pool
enum class Slot : uint8_t {};          // a worker's place on its head
enum class Incarnation : uint64_t {};  // one attachment of a head to one device; the first is 1
enum class Epoch : uint64_t {};        // one use of a slot within an incarnation; the first is 1
enum class DeviceIndex : uint8_t {};   // a device's place in the pool
enum class DeviceId : uint64_t {};     // one life of a device's memory; random, never 0
enum class Block : uint32_t {};        // counted from the start of its device
enum class Segment : uint32_t {};      // 512 blocks, counted from the start of its device
enum class Address : uint64_t {};      // a byte, counted from the start of its device
using PoolBlock = uint64_t;            // counted over all devices: what users see
using BlockCount = uint64_t;

template <typename Unit>
requires std::is_enum_v<Unit>
constexpr auto raw(Unit unit) { return static_cast<std::underlying_type_t<Unit>>(unit); }

template <typename Unit>
requires std::is_enum_v<Unit>
constexpr Unit operator+(Unit unit, uint64_t steps) { return static_cast<Unit>(raw(unit) + steps); }

inline constexpr uint64_t kBlockBytes = 2 << 20;
inline constexpr uint32_t kSegmentBlocks = 512;
inline constexpr uint32_t kMaxHeads = 1024;
inline constexpr uint32_t kMaxSlots = 32;
inline constexpr uint32_t kMaxDevices = 64;
inline constexpr uint32_t kFirstDevices = 16;  // those for which the formats of 0.4.0 have room
inline constexpr uint32_t kMaxManagers = 8;
inline constexpr BlockCount kMaxPoolBlocks = BlockCount{1} << 26;  // 128 TiB
// Removed devices keep their numbers, so these run further than a pool is large. Each fits 32 bits.
inline constexpr PoolBlock kEndOfPoolBlocks = kMaxDevices * kMaxPoolBlocks;
inline constexpr BlockCount kMaxClaimBlocks = 65536;

constexpr Address address_of(Block block) { return Address{raw(block) * kBlockBytes}; }
constexpr Block block_at(Address address) { return static_cast<Block>(raw(address) / kBlockBytes); }
constexpr Segment segment_of(Block block) { return Segment{raw(block) / kSegmentBlocks}; }
constexpr Block first_block_of(Segment segment) { return Block{raw(segment) * kSegmentBlocks}; }

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;  // on this process's clock
using DeviceTime = std::chrono::sys_time<Duration>;     // on a device's clock, which never runs backwards
using namespace std::chrono_literals;                   // NOLINT(google-build-using-namespace)

constexpr double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace tenure
