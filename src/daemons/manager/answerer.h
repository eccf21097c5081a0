// A manager's part in the quorum: it catches up after its start, and answers the questions that devices
// carry.
#pragma once

#include "control/pool/question.h"

namespace tenure::manager {

struct Membership {
  unsigned index = 0;
  unsigned managers = 1;
  bool has_disk = true;
  bool has_caught_up = false;
};

// Each call that takes copies REQUIRES that `policy` was just settled with them.
class Answerer {
 public:
  using Copies = std::vector<control::Replica>;

  Answerer(Runtime& runtime, Membership membership, control::Replicas& replicas, control::Policy& policy);

  // On the devices that are `doubted` it does not pass for ready, so that they go on waiting.
  void answer(const Copies& copies, bool is_saved, std::bitset<kMaxDevices> doubted);
  // True if it has just become ready, so that new answers are due.
  Task<bool> catch_up(const Copies& copies);

  bool has_caught_up() const { return own_.has_caught_up; }  // since its process started
  bool is_ready() const { return has_caught_up() && policy_.managers.value() == own_.managers; }
  std::string problem() const;  // empty unless it has waited for a while

 private:
  bool is_member() const { return own_.index < own_.managers; }
  void store(size_t device, const control::Replica& copy, size_t offset, ByteView word);
  std::string obstacle(const Copies& copies, const control::Answers& answers) const;
  std::string obstacle_alone(const Copies& copies) const;

  Runtime& runtime_;
  Membership own_;
  const uint32_t start_;
  control::Replicas& replicas_;
  control::Policy& policy_;
  std::optional<control::Question> question_;  // while it catches up
  std::bitset<kMaxDevices> read_;              // since it began to
  std::bitset<kMaxDevices> list_more_;         // managers than this one does, when they were last read
  Instant waits_since_;
  std::string obstacle_;
  std::array<std::optional<Channel>, kMaxDevices> channels_;  // each to one memory
};

}  // namespace tenure::manager
