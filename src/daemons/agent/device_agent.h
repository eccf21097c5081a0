// An agent's standing on one device, which waits for no other device: it attaches, keeps that
// incarnation until it is fenced, and attaches again.
#pragma once

#include "daemons/agent/incarnation_keeper.h"

namespace tenure::agent {

class DeviceAgent {
 public:
  // `keeper`, its predecessor's, works on until the device has answered at `site`.
  DeviceAgent(AgentContext& context, DeviceIndex index, control::Site site,
              std::unique_ptr<IncarnationKeeper> keeper);
  // For a device that the list lacks: it only keeps the incarnation that it has there.
  DeviceAgent(AgentContext& context, DeviceIndex index);
  ~DeviceAgent() { context_.rivals.erase(index_); }

  const control::Site& site() const { return site_; }
  Ticket ticket(Slot slot, Use use) const;
  // Null while it is not attached, here or where the device last was.
  IncarnationKeeper* keeper() const { return keeper_.get(); }
  Status obstacle() const { return obstacle_; }
  // Whether it beats where the device last was, because the device does not answer at site().
  bool is_astray() const { return keeps_elsewhere() && obstacle_ != Status::kOk && keeper_->is_heard(); }
  bool is_heard() const { return keeper_ && !keeps_elsewhere() && keeper_->is_heard(); }
  // Asks for that much grace. Returns whether the device has answered, or has no incarnation to give it to.
  bool seek_grace(Duration length);
  // Nothing but destruction may follow.
  std::unique_ptr<IncarnationKeeper> retire();

 private:
  struct Look {
    Status status = Status::kBroken;
    DeviceId device{};
    HeadRecord record{};
  };

  Task<> run();
  Task<Look> attach();
  Task<> keep_at(control::Site site, Attachment attachment);
  Task<> keep_on();
  bool keeps_elsewhere() const { return keeper_ && keeper_->site() != site_; }
  void leave_last_site();
  Task<Look> try_to_attach(Channel& patient, Channel& hasty);
  Channel& commands_for(DeviceId device, Incarnation incarnation);
  Duration watch_rival(const HeadRecord& record);
  std::optional<Attach> prepare(const Look& look, uint64_t salt);
  void set_obstacle(Status obstacle);
  void report(const std::string& event) const;
  Credential credential(DeviceId device, Incarnation incarnation) const;

  AgentContext& context_;
  const DeviceIndex index_;
  const control::Site site_;
  const Layout layout_;
  Status obstacle_ = Status::kOk;
  std::string_view trouble_;  // its cause, if that is on this side of the link
  FenceCause cause_ = FenceCause::kNone;
  std::unique_ptr<Channel> commands_;  // of the incarnation to come, whose keeper takes it over
  std::unique_ptr<IncarnationKeeper> keeper_;
  std::optional<Incarnation> unseated_;  // by a fence in place of an attach, which was this agent's turn
  bool has_attached_ = false;            // in this run of the agent
  struct {
    Tenancy<Incarnation> tenancy;
    uint64_t beat = 0;
    Instant seen_at;
    Duration silence{};
  } rival_;
  Task<> at_last_site_;
  Task<> task_;
};

}  // namespace tenure::agent
