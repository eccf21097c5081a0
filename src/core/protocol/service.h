// A device's service: what an operator needs from its machine that is not in its memory.
//
// Requests travel on a connection of Purpose::kService. They touch no block and no record,
// are not logged, and no promise depends on them. The service forgets its notices and questions when it
// restarts.
#pragma once

#include <array>

#include "core/protocol/records.h"
#include "core/protocol/wire.h"

namespace tenure {

// The header's op in every request. The payload is a ServiceRequest, and then what its call takes.
inline constexpr Op kServiceOp = Op::kLoad;

// Workers may make none of these calls.
enum class ServiceCall : uint8_t {
  kReport = 1,  // a manager: nothing -> JSON about the device, with the notices that it has
  kNotice,      // a manager or an agent: `id`, its cluster.toml's digest, and what is wrong -> nothing
  kReadLog,     // a manager: `offset`, `length` -> LogPiece, then those bytes of the log's file
  // A manager, or the agent of `head`: `id`, `head`, `offset` -> the answer's length, then its next bytes.
  // The first call opens the question. It is kNotReady until the head's agent has answered.
  kAsk,
  kQuestions,  // an agent: nothing -> the ids of the questions that await its answer
  kAnswer,     // an agent: `id`, `offset`, the answer's `length`, then its next bytes -> nothing
  // Agents of 0.5.1 send 7, and take its refusal for no news.
};

struct ServiceRequest {
  uint64_t id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  Head head{};
  ServiceCall call{};
  std::array<uint8_t, 5> zero{};
};

// A question's id says what it is about. A clear's has the 40 bits of its shared namespace's hash.
enum class AgentTopic : uint8_t { kHoldings, kTotals, kNamespaces, kClear, kClearUntold };
inline constexpr uint64_t kTotalsPrefix = 0x544f544c;  // "TOTL"
// So an agent of 0.5.1 answers with its totals, and does not have its workers list their blocks.
inline constexpr uint64_t kNamespacesPrefix = kTotalsPrefix << 16 | 0x4e53;
inline constexpr uint64_t kClearPrefix = 'C';
inline constexpr uint64_t kClearUntoldPrefix = 'U';
constexpr bool is_clear(AgentTopic topic) { return topic >= AgentTopic::kClear; }
constexpr uint64_t question_id(AgentTopic topic, uint64_t random, uint64_t subject = 0) {
  const uint64_t prefix = topic == AgentTopic::kClear ? kClearPrefix : kClearUntoldPrefix;
  if (is_clear(topic)) return prefix << 56 | subject << 24 >> 8 | random >> 48;
  if (topic == AgentTopic::kNamespaces) return kNamespacesPrefix << 16 | random >> 48;
  return topic == AgentTopic::kTotals ? kTotalsPrefix << 32 | random >> 32 : random | uint64_t{1} << 63;
}
constexpr AgentTopic topic_of(uint64_t id) {
  if (id >> 56 == kClearPrefix) return AgentTopic::kClear;
  if (id >> 56 == kClearUntoldPrefix) return AgentTopic::kClearUntold;
  if (id >> 16 == kNamespacesPrefix) return AgentTopic::kNamespaces;
  return id >> 32 == kTotalsPrefix ? AgentTopic::kTotals : AgentTopic::kHoldings;
}

struct LogPiece {
  uint64_t file = 0;  // differs once the log has been replaced
  uint64_t file_bytes = 0;
};

static_assert(sizeof(ServiceRequest) == 32);

inline constexpr uint64_t kServicePieceBytes = 256 << 10;  // the most that one call carries
inline constexpr uint64_t kMostAnswerBytes = 128 << 20;    // of all answers on a device together
inline constexpr uint64_t kMaxNoticeBytes = 512;
inline constexpr Duration kNoticeInterval = 500ms;

}  // namespace tenure
