// Answers the questions that wait for this host at a device. See device/server/questions.h.
#pragma once

#include <map>

#include "control/pool/service_links.h"

namespace tenure::agent {

class Answerer {
 public:
  // `ask` gives the text of the answer to the question with that id.
  Answerer(control::ServiceLinks& links, std::function<Task<std::string>(uint64_t)> ask)
      : links_(links), ask_(std::move(ask)) {}

  // The device has rung, so it may have questions. A ring that this misses is repeated.
  void look(DeviceIndex device);

 private:
  Task<> answer_all(DeviceIndex device);
  Task<> send(DeviceIndex device, uint64_t id, ByteView answer);

  control::ServiceLinks& links_;
  const std::function<Task<std::string>(uint64_t)> ask_;
  std::map<DeviceIndex, Task<>> tasks_;
};

}  // namespace tenure::agent
