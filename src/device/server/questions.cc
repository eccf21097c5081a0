#include "device/server/questions.h"

#include <algorithm>

namespace tenure::server {
namespace {

constexpr Duration kRingInterval = 200ms;  // a ring may be lost

}  // namespace

Status Questions::ask(const ServiceRequest& request, DeviceTime now, Bytes& out) {
  auto& questions = open_[request.head];
  if (!questions.contains(request.id) && questions.size() == kMostForOneHead) return Status::kNotReady;
  Question& question = questions[request.id];
  question.asked_at = now;
  if (request.offset > question.answer.size()) return Status::kMismatch;
  if (!question.is_answered()) {
    if (now - question.rung_at >= kRingInterval) {
      question.rung_at = now;
      ring_(request.head);
    }
    return Status::kNotReady;
  }
  const ByteView rest = ByteView(question.answer).subspan(request.offset);
  append(out, bytes_of(question.length));
  append(out, rest.first(std::min<size_t>(rest.size(), kServicePieceBytes)));
  if (rest.size() <= kServicePieceBytes) questions.erase(request.id);
  return Status::kOk;
}

void Questions::list(Head head, Bytes& out) const {
  const auto questions = open_.find(head);
  if (questions == open_.end()) return;
  for (const auto& [id, question] : questions->second) {
    if (!question.is_answered()) append(out, bytes_of(id));
  }
}

Status Questions::answer(Head head, const ServiceRequest& request, ByteView piece) {
  const auto found = open_[head].find(request.id);
  if (found == open_[head].end() || found->second.is_answered()) return Status::kMismatch;
  Question& question = found->second;
  if (request.offset == 0) {
    if (request.length > kMostAnswerBytes) return Status::kNoMemory;
    question.length = request.length;
    question.answer = Bytes();
  }
  const bool follows = request.length == question.length && request.offset == question.answer.size();
  if (!follows || piece.size() > request.length - request.offset) return Status::kMismatch;
  if (!make_room(head, piece.size())) return Status::kNoMemory;
  append(question.answer, piece);
  return Status::kOk;
}

void Questions::drop_abandoned(DeviceTime now) {
  if (now - tidied_at_ < 1s) return;
  tidied_at_ = now;
  for (auto& [head, questions] : open_) {
    std::erase_if(questions, [now](const auto& entry) { return now - entry.second.asked_at > kKept; });
  }
}

// At the cost of the head that has the most, unless that is this one.
bool Questions::make_room(Head head, uint64_t bytes) {
  for (;;) {
    std::map<Head, uint64_t> held{{head, bytes}};
    uint64_t all = bytes;
    for (const auto& [each, questions] : open_) {
      for (const auto& [id, question] : questions) {
        held[each] += question.answer.size();
        all += question.answer.size();
      }
    }
    if (all <= kMostAnswerBytes) return true;
    const Head largest = std::ranges::max_element(held, {}, [](auto& entry) { return entry.second; })->first;
    if (largest == head) return false;
    open_.erase(largest);
  }
}

}  // namespace tenure::server
