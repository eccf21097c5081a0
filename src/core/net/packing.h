// Shortens batches of CASes, and replies about the control area. Each 8-byte word is guessed from the words
// before it, and only the bytes in which the guess is wrong are sent. See docs/formats/wire.md.
//
// A frame stands alone, and nothing above the connection can tell that it was packed.
#pragma once

#include <optional>

#include "core/net/pipe.h"
#include "core/protocol/wire.h"

namespace tenure::net {

// The most that a packed frame may stand for.
inline constexpr size_t kMostPackedRequest = sizeof(kChainPrefix) + kMaxBatch * sizeof(Cas);
inline constexpr size_t kMostPackedReply = 2 << 20;

// A link that is not encrypted stays within one machine, where bytes cost less to send than to pack.
inline bool packs(const Pipe& pipe) { return pipe.encrypted(); }

// Nothing, if the payload should go as it is.
std::optional<Bytes> pack_cases(ByteView plain);
std::optional<Bytes> pack_reply(ByteView plain);

// What a packed payload says that it stands for, in bytes.
size_t unpacked_size(ByteView packed);
// Nothing, if it is malformed or stands for more than `most` bytes. It never grows more than 64 times.
std::optional<Bytes> unpack(ByteView packed, size_t most);

}  // namespace tenure::net
