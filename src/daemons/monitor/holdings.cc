#include "daemons/monitor/holdings.h"

#include <nlohmann/json.hpp>

#include "core/base/modest_json.h"

namespace tenure::monitor {
namespace {

using Json = nlohmann::json;

constexpr Duration kAnswerLimit = 5s;  // the agent waits 2 s for its workers
constexpr Duration kFirstPause = 2ms;
constexpr Duration kLongestPause = 100ms;
constexpr size_t kMostValues = 1 << 17;
constexpr uint64_t kMostBytesBesideLists = 1 << 20;
constexpr uint64_t kMostBytesPerBlock = 3;  // of the pool, however its workers' blocks interleave

WorkerHoldings parse_worker(const Json& worker) {
  WorkerHoldings holdings{.name = worker.at("name")};
  try {
    const Json& answer = worker.at("answer");
    holdings.busy = answer.at("busy") != 0;
    for (const Json& device : answer.at("devices")) {
      holdings.incarnations[device.at("device")] = device.at("incarnation");
      if (!agent::BlockList::parse(device.at("blocks").get_ref<const std::string&>(), holdings.runs)) {
        return holdings;
      }
    }
  } catch (const Json::exception&) {
    return holdings;
  }
  std::ranges::sort(holdings.runs);
  holdings.answered = true;
  return holdings;
}

}  // namespace

HostHoldings parse_holdings(const std::string& answer) {
  try {
    const Json json = Json::parse(answer);
    if (json.contains("failure")) return {.failure = json.at("failure")};
    HostHoldings host;
    for (const Json& worker : json.at("workers")) host.workers[worker.at("slot")] = parse_worker(worker);
    return host;
  } catch (const Json::exception&) {
    return {.failure = "its agent's answer makes no sense"};
  }
}

bool WorkerHoldings::holds(PoolBlock block) const {
  const auto after = std::ranges::upper_bound(runs, block, {}, &Run::first);
  return after != runs.begin() && block - std::prev(after)->first < std::prev(after)->count;
}

Task<AgentAnswer> ask_agent(control::ServiceLinks& services, std::vector<DeviceIndex> devices, Head head,
                            AgentTopic topic, BlockCount listable, uint64_t subject) {
  Runtime& runtime = services.runtime();
  AgentAnswer unanswered{.failure = "it is attached to no device that answers"};
  for (const DeviceIndex device : devices) {
    ServiceRequest question{
        .id = question_id(topic, runtime.random(), subject), .head = head, .call = ServiceCall::kAsk};
    AgentAnswer whole;
    std::string& answer = whole.text;
    const Instant deadline = runtime.now() + kAnswerLimit;
    for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
      question.offset = answer.size();
      const Reply reply = co_await services.call(device, question);
      if (reply.ok() && reply.payload.size() > sizeof(uint64_t)) {
        answer += text_of(ByteView(reply.payload).subspan(sizeof(uint64_t)));
        const auto length = read_as<uint64_t>(reply.payload);
        const bool fits = length <= kMostBytesBesideLists + listable * kMostBytesPerBlock;
        if (fits && answer.size() < length) continue;
        if (!fits || !is_modest_json(answer, kMostValues)) answer.clear();
        co_return whole;
      } else if (reply.status != Status::kNotReady) {
        unanswered.failure = control::explain_failed_call(reply);
        break;
      } else if (runtime.now() >= deadline) {
        unanswered.failure = "its agent did not answer within 5 s";
        co_return unanswered;
      } else {
        co_await sleep(runtime, pause);
      }
    }
  }
  co_return unanswered;
}

Task<HostHoldings> ask_host(control::ServiceLinks& services, std::vector<DeviceIndex> devices, Head head,
                            BlockCount pool_blocks) {
  Task<AgentAnswer> asking =
      ask_agent(services, std::move(devices), head, AgentTopic::kHoldings, pool_blocks);
  const AgentAnswer answer = co_await asking;
  if (answer.failure.empty()) co_return parse_holdings(answer.text);
  HostHoldings unanswered{.failure = answer.failure};
  co_return unanswered;
}

}  // namespace tenure::monitor
