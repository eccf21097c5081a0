// Questions to hosts about what their workers hold, and the answers on their way back.
//
// A manager and an agent share no key and need no route to each other, but both reach the device. An answer
// is always newer than its question, because an agent learns a question's random id before it asks its
// workers.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/base/bytes.h"
#include "core/protocol/service.h"
#include "core/protocol/wire.h"

namespace tenure::server {

class Questions {
 public:
  static constexpr size_t kMostForOneHead = 16;
  static constexpr Duration kKept = 5s;  // after the asker's last call

  explicit Questions(std::function<void(Head)> ring) : ring_(std::move(ring)) {}

  // Each serves the ServiceCall of its name, and appends its reply to `out`.
  Status ask(const ServiceRequest& request, DeviceTime now, Bytes& out);
  void list(Head head, Bytes& out) const;
  Status answer(Head head, const ServiceRequest& request, ByteView piece);

  void drop_abandoned(DeviceTime now);

 private:
  struct Question {
    DeviceTime asked_at;
    DeviceTime rung_at;
    uint64_t length = 0;
    Bytes answer;

    bool is_answered() const { return length != 0 && answer.size() == length; }
  };

  bool make_room(Head head, uint64_t bytes);

  const std::function<void(Head)> ring_;
  std::map<Head, std::map<uint64_t, Question>> open_;  // by head and id
  DeviceTime tidied_at_;
};

}  // namespace tenure::server
