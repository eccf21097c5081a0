// Asking the managers, through the devices. See core/protocol/roll.h.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::control {

// What the managers have said since a question was put, by manager.
struct Answers {
  Setting managers;  // how many the pool has
  std::array<ManagerAnswer, kMaxManagers> given{};

  void add(const Roll& roll, uint32_t asked);

  ManagerSet listing(unsigned count) const;  // those whose cluster.toml has so many
  ManagerSet ready() const;
  ManagerSet saved() const;
  // Those that had saved it then too, and have not started again since.
  ManagerSet saved_since(const Answers& earlier) const;

  bool suffice_to_read() const {
    return ready().any() && ready().count() >= needed_to_read(managers.value());
  }
  bool are_most(ManagerSet set) const { return set.count() >= needed_to_save(managers.value()); }
};

class Question {
 public:
  using Enough = std::function<bool(const Answers&)>;

  static constexpr Duration kListening = 500ms;

  explicit Question(Replicas& replicas) : replicas_(replicas) {}

  // Puts it on each device that was read and does not have it. Those who answer have merged that copy.
  Task<> put(const std::vector<Replica>& copies);
  // The same, and listens until the answers are enough, or for kListening.
  Task<Answers> listen(const std::vector<Replica>& copies, Enough enough);
  // Those whose managers' policies are in the copies.
  Answers answers_in(const std::vector<Replica>& copies) const;

 private:
  struct Asked {
    DeviceId memory{};
    uint32_t question = 0;
  };

  bool stands_on(size_t device, const Replica& copy) const;
  Task<bool> put_on(size_t device, const Replica& copy);
  Task<> listen_on(size_t device, const Replica& copy, Answers& answers, Signal& news);

  Replicas& replicas_;
  std::map<size_t, Asked> asked_;  // by device
};

}  // namespace tenure::control
