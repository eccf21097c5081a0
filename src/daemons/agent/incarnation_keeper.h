// An agent's work on one device for as long as one incarnation lasts.
#pragma once

#include "control/offers/offer_cleaner.h"
#include "daemons/agent/slots.h"

namespace tenure::agent {

inline constexpr Duration kBeatPatience = 200ms;

class IncarnationKeeper {
 public:
  // `record`: the head's, showing the incarnation of `commands` as live. `resumed`: an earlier run of
  // the agent began it.
  IncarnationKeeper(AgentContext& context, const control::Site& site, std::unique_ptr<Channel> commands,
                    const HeadRecord& record, bool resumed);

  // Beats until the device says that the incarnation is over, and returns that reply.
  Task<Reply> beat();
  // Asks for that much grace, and keeps it up. Returns whether the device has answered.
  bool seek_grace(Duration length);

  // Whether the device has answered a beat in the last few seconds.
  bool is_heard() const { return context_.runtime.now() - heard_ < 3s + rest_; }
  // See core/protocol/rest.h. 0 while it beats as usual.
  Duration rest() const { return rest_; }

  const control::Site& site() const { return site_; }
  const Identity& identity() const { return beats_.identity(); }
  std::optional<BlockCount> unbacked() const { return unbacked_; }
  Slots& slots() { return slots_; }

 private:
  Range beat_range() const { return {record_ + offsetof(HeadRecord, beat), sizeof beat_}; }
  Address grace_address() const { return record_ + offsetof(HeadRecord, grace_until); }
  uint64_t next_beat() { return beat_value(++beat_, rest_); }
  void look_for_rest();
  void set_rest(Duration rest, bool is_tended);
  void yield();
  void beat_patiently();
  void note_unbacked(BlockCount unbacked);
  Task<> beat_meanwhile();
  Task<> read_header();
  Task<> look_for_late_grace();
  Task<> ask_for_grace();
  Future<Reply> store_grace(DeviceTime until);

  AgentContext& context_;
  const control::Site site_;
  const Layout layout_;
  const Address record_;
  uint64_t beat_;
  Instant heard_ = context_.runtime.now();
  bool owes_grace_;  // it must give up its last run's grace, or an excuse that has served
  Duration rest_{};
  Instant needed_at_ = heard_;  // when it last had a reason not to rest
  bool managers_allow_rest_ = false;
  std::optional<BlockCount> unbacked_;
  std::optional<Reply> last_word_;
  Signal rung_;  // a fence rings too, and the next beat finds it
  const std::unique_ptr<Channel> commands_;
  Channel beats_;  // and only small loads, so that nothing delays them
  Channel bulk_;
  bool beats_arrive_ = false;
  // Looks fall due with a beat, and leave in its packet. On a path in trouble they need more patience.
  const std::function<Channel&()> looks_ = [this]() -> Channel& { return beats_arrive_ ? beats_ : bulk_; };
  Slots slots_;
  offers::OfferCleaner offers_;
  Duration grace_length_{};  // 0 until the agent stops
  bool has_grace_ = false;
  Task<> grace_;
  // Last, so that they end first. The first three pause while it rests.
  Task<> sweeping_;
  Task<> cleaning_;
  Task<> reading_header_;
  Task<> watching_grace_;
};

}  // namespace tenure::agent
