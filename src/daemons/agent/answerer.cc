#include "daemons/agent/answerer.h"

namespace tenure::agent {
namespace {

// The device also rings for each offer, and a stream of offers must not cause a stream of requests for
// questions.
constexpr Duration kRestAfterNothing = 100ms;

}  // namespace

void Answerer::look(DeviceIndex device) {
  Task<>& task = tasks_[device];
  if (!task.running() && raw(device) < links_.size()) task = answer_all(device).in_background();
}

Task<> Answerer::answer_all(DeviceIndex device) {
  const ServiceRequest request{.call = ServiceCall::kQuestions};
  const Reply ids = co_await links_.call(device, request);
  if (!ids.ok() || ids.payload.empty()) {
    co_await sleep(links_.runtime(), kRestAfterNothing);
    co_return;
  }
  std::map<AgentTopic, std::string> answers;
  for (size_t index = 0; index < ids.payload.size() / sizeof(uint64_t); ++index) {
    const auto id = read_as<uint64_t>(ids.payload, index);
    std::string& answer = answers[topic_of(id)];
    if (answer.empty() || is_clear(topic_of(id))) {
      Task<std::string> asking = ask_(id);
      answer = co_await asking;
    }
    co_await send(device, id, bytes_of_all(answer));
  }
}

Task<> Answerer::send(DeviceIndex device, uint64_t id, ByteView answer) {
  for (uint64_t offset = 0; offset < answer.size(); offset += kServicePieceBytes) {
    const ServiceRequest request{id, offset, answer.size(), {}, ServiceCall::kAnswer};
    const ByteView piece = answer.subspan(offset, std::min(kServicePieceBytes, answer.size() - offset));
    const Reply reply = co_await links_.call(device, request, piece);
    if (!reply.ok()) co_return;
  }
}

}  // namespace tenure::agent
