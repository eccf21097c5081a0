#include "client/cache/sharing/answers.h"

#include "client/cache/parts.h"

namespace tenure::cache {

void Answers::expect(uint64_t ticket, Head holder, Errand errand, std::span<Sought* const> keys) {
  asks_[ticket] = {holder, errand, {keys.begin(), keys.end()}};
  open_ += keys.size();
}

void Answers::take(size_t device, const Delivery& delivery, ByteView bytes) {
  const auto ask = asks_.find(delivery.ticket);
  if (ask == asks_.end() || ask->second.holder != delivery.from.head) return;
  if (!take_letter(device, ask->second, delivery, bytes)) give_up(delivery.ticket);
}

bool Answers::take_letter(size_t device, const Expected& ask, const Delivery& delivery, ByteView bytes) {
  if (delivery.enclosed > bytes.size()) return false;
  if (delivery.part == Delivery::Part::kCutShort && bytes.empty()) {  // so nothing tells which keys it had
    for (Sought* key : ask.keys) key->was_cut |= !key->finding;
    return false;
  }
  ByteView enclosed = bytes.last(delivery.enclosed);
  for (const AnswerPart& part : read_all<AnswerPart>(bytes.first(bytes.size() - enclosed.size()))) {
    if (part.key >= ask.keys.size() || part.finding > Finding::kEnclosed || part.size > largest_value_)
      return false;
    Sought& key = *ask.keys[part.key];
    if (key.announced == 0 && !key.finding) {
      key.size = part.size;
      key.digest = part.digest;
    }
    const bool is_wanted = ask.errand == Errand::kGet && key.asked.takes(part.size);
    if (part.finding == Finding::kEnclosed) {
      if (!is_wanted || !take_enclosure(device, key, part, delivery.part, enclosed)) return false;
    } else if (part.finding == Finding::kThere && is_wanted) {
      return false;  // a caller that is told only the size tries again with room for it
    } else {
      take_finding(device, key, part);
    }
  }
  return true;
}

void Answers::take_finding(size_t device, Sought& key, const AnswerPart& part) {
  if (part.finding == Finding::kOutOfReach && part.offset - 1 < kMaxHeads)
    key.heir = static_cast<Head>(part.offset - 1);
  key.witnesses |= uint64_t{1} << device;
  if (part.finding != Finding::kThere || (part.offset & ~key.witnesses) == 0) settle(key, part.finding);
}

bool Answers::take_enclosure(size_t device, Sought& key, const AnswerPart& part, Delivery::Part kind,
                             ByteView& enclosed) {
  if (part.size != key.size || part.digest != key.digest || part.length > key.size - key.announced ||
      part.offset > key.size - part.length) {
    return false;
  }
  key.announced += part.length;
  if (part.length > 0 && kind == Delivery::Part::kCutShort) {
    key.was_cut = true;
    settle(key, Finding::kOutOfReach);
  } else if (part.length > 0) {
    const bool is_passed = kind == Delivery::Part::kPass;
    const uint64_t size = is_passed ? sizeof(Range) : part.length;
    if (size > enclosed.size() || (is_passed && read_as<Range>(enclosed).length != part.length)) return false;
    ByteView bytes = std::exchange(enclosed, enclosed.subspan(size));
    if (key.finding) return true;
    const PermitRun run = is_passed ? run_of_(device, read_as<Range>(bytes)) : PermitRun{.length = size};
    for (const std::span<std::byte> room : slice(key.parts, part.offset, is_passed ? 0 : size))
      std::memcpy(room.data(), std::exchange(bytes, bytes.subspan(room.size())).data(), room.size());
    // A small value is checked while the next letter is on its way, and finish() sees to the rest.
    if (is_passed || size < key.size || digest_of(key.parts, size) != key.digest)
      stretches_[&key].emplace_back(part.offset, run);
  }
  if (key.announced == key.size) settle(key, Finding::kEnclosed);
  return true;
}

void Answers::settle(Sought& key, Finding finding) {
  if (key.finding) return;
  key.finding = finding;
  --open_;
}

void Answers::give_up(uint64_t ticket) {
  for (Sought* key : asks_.at(ticket).keys) settle(*key, Finding::kOutOfReach);
}

std::vector<Head> Answers::finish(absl::FunctionRef<void(std::span<Load>)> move) {
  const auto is_untold = [](const Sought* key) { return !key->finding && key->witnesses == 0; };
  std::vector<Head> silent;
  std::vector<Sought*> found;
  for (const auto& [ticket, ask] : asks_) {
    if (std::ranges::any_of(ask.keys, is_untold)) silent.push_back(ask.holder);
    give_up(ticket);
    for (Sought* key : ask.keys) {
      if (!stretches_.contains(key)) continue;
      key->finding == Finding::kEnclosed ? found.push_back(key) : blank(key->parts, key->size);
    }
  }
  std::ranges::sort(found);  // the caller's order
  std::vector<Location> locations(found.size());
  std::vector<Load> loads(found.size());
  for (size_t at = 0; at < found.size(); ++at) {
    Stretches& stretches = stretches_[found[at]];
    std::ranges::sort(stretches, {}, &Stretches::value_type::first);
    loads[at] = {&locations[at], found[at]->parts};
    for (const auto& [offset, run] : stretches) {
      if (offset != locations[at].size) loads[at].outcome = Moved::kSkipped;
      locations[at].size += run.length;
      locations[at].runs.push_back(run);
    }
  }
  move(loads);
  for (size_t at = 0; Sought * key : found) {
    const Load& load = loads[at++];
    if (load.outcome == Moved::kWhole && load.has_digest(key->digest)) continue;
    key->finding = Finding::kOutOfReach;
    key->was_cut = load.outcome == Moved::kRejected;
    blank(key->parts, key->size);
  }
  return silent;
}

}  // namespace tenure::cache
