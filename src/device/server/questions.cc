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
    question.length = 0;
    question.answer = Bytes();
    if (request.length > kMostAnswerBytes - answer_bytes()) return Status::kNoMemory;
    question.length = request.length;
    question.answer.reserve(request.length);
  }
  const bool follows = request.length == question.length && request.offset == question.answer.size();
  if (!follows || piece.size() > request.length - request.offset) return Status::kMismatch;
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

uint64_t Questions::answer_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [head, questions] : open_) {
    for (const auto& [id, question] : questions) bytes += question.length;
  }
  return bytes;
}

}  // namespace tenure::server
