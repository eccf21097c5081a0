#include "client/cache/sharing/answers.h"

#include "client/cache/parts.h"

namespace tenure::cache {

void Answers::expect(uint64_t ticket, Head holder, Errand errand, std::span<Sought* const> keys) {
  asks_[ticket] = {holder, errand, {keys.begin(), keys.end()}};
  open_ += keys.size();
}

void Answers::take(size_t device, const Delivery& delivery, ByteView bytes) {
  using enum Delivery::Part;
  if (delivery.part != kBytes) cut_short(device);
  const auto ask = asks_.find(delivery.ticket);
  if (ask == asks_.end() || ask->second.holder != delivery.from.head) return;
  if ((delivery.part == kNote && !take_note(device, ask->second, delivery, bytes)) ||
      (delivery.part == kBytes && !take_bytes(device, delivery.ticket, bytes))) {
    cut_short(device);
    give_up(delivery.ticket);
  }
}

bool Answers::take_note(size_t device, const Expected& ask, const Delivery& delivery, ByteView note) {
  uint64_t enclosed = 0;
  for (const AnswerPart& part : read_all<AnswerPart>(note)) {
    if (part.key >= ask.keys.size() || part.finding > Finding::kEnclosed || part.size > largest_value_)
      return false;
    Sought& key = *ask.keys[part.key];
    if (key.announced == 0 && !key.finding) {
      key.size = part.size;
      key.digest = part.digest;
    }
    if (part.finding != Finding::kEnclosed) {
      // A caller that is told only the size tries again with room for it.
      const bool withholds =
          part.finding == Finding::kThere && ask.errand == Errand::kGet && key.asked.takes(key.size);
      if (withholds) return false;
      key.witnesses |= uint64_t{1} << device;
      if (part.finding != Finding::kThere || (part.offset & ~key.witnesses) == 0) settle(key, part.finding);
      continue;
    }
    if (ask.errand != Errand::kGet || !key.asked.takes(part.size) || part.size != key.size ||
        part.digest != key.digest || part.length > key.size - key.announced ||
        part.offset > key.size - part.length) {
      return false;
    }
    key.announced += part.length;
    enclosed += part.length;
    if (part.length == 0) {
      check_if_whole(key);
    } else {
      arriving_[device].ticket = delivery.ticket;
      arriving_[device].stretches.push_back({&key, part.offset, part.length});
    }
  }
  return note.size() % sizeof(AnswerPart) == 0 && enclosed == delivery.bytes_to_come;
}

bool Answers::take_bytes(size_t device, uint64_t ticket, ByteView bytes) {
  const auto letter = arriving_.find(device);
  if (letter == arriving_.end() || letter->second.ticket != ticket) return false;
  std::deque<Stretch>& stretches = letter->second.stretches;
  while (!bytes.empty() && !stretches.empty()) {
    auto& [key, offset, length] = stretches.front();
    const uint64_t count = std::min<uint64_t>(length, bytes.size());
    if (!key->finding) {
      const std::byte* next = bytes.data();
      for (const std::span<std::byte> room : slice(key->parts, offset, count))
        std::memcpy(room.data(), std::exchange(next, next + room.size()), room.size());
      key->arrived += count;
      digest_for(*key).add(offset, count);
      check_if_whole(*key);
    }
    bytes = bytes.subspan(count);
    offset += count;
    length -= count;
    if (length == 0) stretches.pop_front();
  }
  if (stretches.empty()) arriving_.erase(letter);
  return bytes.empty();
}

Digest<std::byte>& Answers::digest_for(const Sought& key) {
  return digests_.try_emplace(&key, key.parts, key.size).first->second;
}

void Answers::check_if_whole(Sought& key) {
  if (key.finding || key.arrived < key.size) return;
  settle(key, digest_for(key).matches(key.digest) ? Finding::kEnclosed : Finding::kOutOfReach);
}

void Answers::settle(Sought& key, Finding finding) {
  if (key.finding) return;
  key.finding = finding;
  --open_;
}

void Answers::cut_short(size_t device) {
  if (const auto letter = arriving_.extract(device)) {
    for (const Stretch& stretch : letter.mapped().stretches) settle(*stretch.key, Finding::kOutOfReach);
  }
}

void Answers::give_up(uint64_t ticket) {
  for (Sought* key : asks_.at(ticket).keys) settle(*key, Finding::kOutOfReach);
}

std::vector<Head> Answers::finish() {
  const auto is_untold = [](const Sought* key) {
    return !key->finding && key->witnesses == 0 && (key->announced == 0 || key->announced < key->size);
  };
  std::vector<Head> silent;
  for (const auto& [ticket, ask] : asks_) {
    if (std::ranges::any_of(ask.keys, is_untold)) silent.push_back(ask.holder);
    give_up(ticket);
    for (const Sought* key : ask.keys) {
      if (key->finding != Finding::kEnclosed && key->arrived > 0) blank(key->parts, key->size);
    }
  }
  return silent;
}

}  // namespace tenure::cache
