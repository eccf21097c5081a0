#include "core/protocol/release_request.h"

namespace tenure::offers {
namespace {

// A worker's word has one more than its blocks above the low bits of its epoch. The words lie in the fields
// that kAmount has no other use for.
constexpr uint32_t kEpochs = 32;
static_assert((kMaxPoolBlocks + 2) * kEpochs <= UINT32_MAX);
size_t word_of(Slot slot) {
  if (raw(slot) == kMaxSlots - 1) return offsetof(Request, first);
  return offsetof(Request, tag) + offsetof(Tag, bytes) + raw(slot) * sizeof(uint32_t);
}

}  // namespace

std::optional<BlockCount> Request::kept_in_all(Slot slot, Epoch epoch) const {
  const auto word = read_as<uint32_t>(bytes_of(*this).subspan(word_of(slot)));
  if (word == 0 || word % kEpochs != raw(epoch) % kEpochs) return std::nullopt;
  return word / kEpochs - 1;
}

void Request::keep_in_all(Slot slot, Epoch epoch, BlockCount blocks) {
  const auto word = static_cast<uint32_t>((blocks + 1) * kEpochs + raw(epoch) % kEpochs);
  std::ranges::copy(bytes_of(word), room_of(*this).subspan(word_of(slot)).begin());
}

Address answer_of(const Layout& layout, Head head, Slot slot) {
  return layout.requests.at(raw(head)) + (kRequestAreaBytes - kAnswersBytes + raw(slot) * sizeof(Answer));
}

// Those that have ended count too, so that an answer outlasts them.
uint64_t asked_in(ByteView places) {
  uint64_t asked = 0;
  for (const Request& request : read_all<Request>(places)) {
    if (request.wish == Wish::kTag) asked += request.written.time_since_epoch().count();
  }
  return asked;
}

}  // namespace tenure::offers
