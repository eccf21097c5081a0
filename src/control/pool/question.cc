#include "control/pool/question.h"

namespace tenure::control {
namespace {

constexpr Duration kFirstPause = 1ms;
constexpr Duration kLongestPause = 20ms;

ManagerSet those_of(const Answers& answers, auto holds) {
  ManagerSet set;
  for (size_t manager = 0; manager < kMaxManagers; ++manager) set[manager] = holds(answers.given[manager]);
  return set;
}

}  // namespace

void Answers::add(const Roll& roll, uint32_t asked) {
  const auto worth = [](ManagerAnswer answer) {
    return answer.managers == 0 ? 0 : 1 + 2 * answer.ready + answer.saved;
  };
  managers = std::max(managers, roll.managers);
  for (size_t manager = 0; manager < kMaxManagers; ++manager) {
    given[manager] = std::ranges::max(roll.answer_to(asked, manager), given[manager], {}, worth);
  }
}

ManagerSet Answers::listing(unsigned count) const {
  return those_of(*this, [=](ManagerAnswer answer) { return answer.managers == count; });
}

ManagerSet Answers::ready() const {
  return listing(managers.value()) & those_of(*this, [](ManagerAnswer answer) { return answer.ready != 0; });
}

ManagerSet Answers::saved() const {
  return ready() & those_of(*this, [](ManagerAnswer answer) { return answer.saved != 0; });
}

ManagerSet Answers::saved_since(const Answers& earlier) const {
  ManagerSet set = saved() & earlier.saved();
  for (size_t manager = 0; manager < kMaxManagers; ++manager) {
    if (given[manager].start != earlier.given[manager].start) set.reset(manager);
  }
  return set;
}

bool Question::stands_on(size_t device, const Replica& copy) const {
  const auto asked = asked_.find(device);
  return asked != asked_.end() && asked->second.memory == copy.heads.id &&
         copy.roll.still_has(asked->second.question);
}

Task<bool> Question::put_on(size_t device, const Replica& copy) {
  if (!copy.ok() || stands_on(device, copy)) co_return copy.ok();
  ManagerPort& port = replicas_.ports()[device];
  // Another's question may be older than this call, so only a CAS that wins will do.
  for (Roll roll = copy.roll; roll.still_has(copy.roll.question);) {
    const Reply reply = co_await port.reader.cas(Roll::at(port.layout, offsetof(Roll, question)),
                                                 roll.question, roll.question + 1);
    if (!reply.ok() || port.reader.device().id != copy.heads.id) break;
    if (won(reply)) {
      asked_[device] = {copy.heads.id, static_cast<uint32_t>(roll.question + 1)};
      co_return true;
    }
    roll.question = read_as<Miss>(reply.payload).seen;
  }
  co_return false;
}

Task<> Question::put(const std::vector<Replica>& copies) {
  std::vector<Task<bool>> puts;
  puts.reserve(copies.size());
  for (size_t device = 0; device < copies.size(); ++device) puts.push_back(put_on(device, copies[device]));
  for (Task<bool>& task : puts) co_await task;
}

Task<> Question::listen_on(size_t device, const Replica& copy, Answers& answers, Signal& news) {
  ManagerPort& port = replicas_.ports()[device];
  Runtime& runtime = port.reader.runtime();
  const bool stands = co_await put_on(device, copy);
  const Instant end = runtime.now() + kListening;
  for (Duration pause = kFirstPause; stands && runtime.now() < end;
       pause = std::min(2 * pause, kLongestPause)) {
    co_await sleep(runtime, pause);
    const Reply reply = co_await port.reader.load(Roll::at(port.layout), sizeof(Roll));
    if (!reply.ok() || port.reader.device().id != copy.heads.id) break;
    answers.add(read_as<Roll>(reply.payload), asked_.at(device).question);
    news.notify();
  }
  news.notify();
}

Task<Answers> Question::listen(const std::vector<Replica>& copies, Enough enough) {
  Answers answers = answers_in(copies);
  Signal news(replicas_.ports()[0].reader.runtime());
  std::vector<Task<>> listeners;
  listeners.reserve(copies.size());
  for (size_t device = 0; device < copies.size(); ++device) {
    listeners.push_back(listen_on(device, copies[device], answers, news));
  }
  while (!enough(answers) && std::ranges::any_of(listeners, &Task<>::running)) co_await news.wait(kListening);
  co_return answers;
}

Answers Question::answers_in(const std::vector<Replica>& copies) const {
  Answers answers;
  for (size_t device = 0; device < copies.size(); ++device) {
    answers.managers = std::max(answers.managers, copies[device].roll.managers);
    if (stands_on(device, copies[device])) answers.add(copies[device].roll, asked_.at(device).question);
  }
  return answers;
}

}  // namespace tenure::control
