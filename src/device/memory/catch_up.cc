#include "device/memory/catch_up.h"

namespace tenure::device {

CatchUp::CatchUp(Memory& memory, const ControlArea& control, Staging& staging, const DeviceOptions& options)
    : memory_(memory),
      control_(control),
      staging_(staging),
      roll_(memory.at<Roll>(Roll::at(memory.layout()))),
      is_in_a_pool_(options.server != ServerName{}),
      name_(memory.layout().servers.at(raw(options.index))),
      ring_(options.ring),
      own_(options.server),
      chance_(raw(options.id_if_new)) {
  if (is_in_a_pool_ && memory.superblock().served_as != ServerName{}) own_ = memory.superblock().served_as;
  roll_.server = own_;
  roll_.readiness = Readiness::kCaughtUp;
  word_at(DeviceFile::kOffset) = std::bit_cast<uint64_t>(options.file);
  word_at(DeviceFile::kDialledOffset) = 0;
  if (is_in_a_pool_) ask();
}

Status CatchUp::verdict_on_workers(DeviceTime now) {
  constexpr Duration kUsualWait = 500ms;
  DeviceTime none{};
  first_call_.compare_exchange_strong(none, now);
  if (serves()) return Status::kOk;
  return now < first_call_.load() + kUsualWait ? Status::kBroken : Status::kNotReady;
}

void CatchUp::wait_again() {
  if (!is_in_a_pool_) return;
  const std::lock_guard lock(reviewing_);
  ask();
  if (ring_) ring_(std::nullopt);
}

void CatchUp::review() {
  if (!is_in_a_pool_) return;
  const std::lock_guard lock(reviewing_);
  follow_address();
  Roll seen;
  control_.copy_out(Roll::at(memory_.layout()), room_of(seen));
  const Setting name =
      get(memory_.at<Setting>(name_));  // after the answers, whose managers may have brought it
  if (!is_named(name)) {
    show(Readiness::kUnnamed);
  } else if (seen.readiness == Readiness::kUnnamed) {
    ask();  // changes did not wait for it when the earlier answers were given
  } else if (serves() ? name.value() != raw(own_) : is_answered(seen)) {
    take_name(name);
  }
  const bool is_asked = std::exchange(rung_for_, seen.question) != seen.question;
  if (ring_ && (is_asked || readiness_ != seen.readiness)) ring_(std::nullopt);
}

void CatchUp::set_file(DeviceFile file) {
  put(word_at(DeviceFile::kOffset), std::bit_cast<uint64_t>(file));
  review();
}

uint64_t& CatchUp::word_at(size_t offset) const {
  return memory_.at<uint64_t>(memory_.layout().header.start + offset);
}

DeviceFile CatchUp::file() const { return std::bit_cast<DeviceFile>(get(word_at(DeviceFile::kOffset))); }

// Managers that have gone back to before the pool grew take themselves for all of it, and those that have
// left it unawares may be half of what it was. Only the device's own file can show either.
bool CatchUp::is_answered(const Roll& roll) const {
  const unsigned listed = file().managers;
  const unsigned pool = roll.managers.value();
  const ManagerSet ready = roll.ready_since(asked_);
  const bool may_have_left =
      listed != 0 && (ready >> listed << listed) == ready && ready.count() < needed_to_save(pool);
  return roll.has_all_since(asked_) && pool >= needed_to_save(listed) && !may_have_left;
}

// Memory has one server at a time, so it stays the named one when its address changes.
bool CatchUp::is_named(Setting name) const {
  const ServerName named{name.value()};
  return name == Setting() || named == own_ ||
         (named != ServerName{} && named == memory_.superblock().served_as);
}

// Its file alone is not enough: that may have the address of another machine, by mistake.
void CatchUp::follow_address() {
  const ServerName listed = file().address;
  if (listed == ServerName{} || listed == own_ || get(word_at(DeviceFile::kDialledOffset)) != raw(listed))
    return;
  own_ = listed;
  show(readiness_);
}

void CatchUp::ask() {
  show(is_named(get(memory_.at<Setting>(name_))) ? Readiness::kWaiting : Readiness::kUnnamed);
  chance_ = chance_ * 6364136223846793005 + 1442695040888963407;
  asked_ = chance_ >> 32;
  const std::lock_guard lock(control_.lock_of(Roll::at(memory_.layout(), offsetof(Roll, question))));
  put(roll_.question, asked_);
}

void CatchUp::take_name(Setting held) {
  const std::lock_guard lock(control_.lock_of(name_));
  Setting& name = memory_.at<Setting>(name_);
  if (get(name) != held) return;  // that CAS is reviewed next
  // A device's first memory finds no name.
  if (held != Setting() && memory_.superblock().served_as == ServerName{}) staging_.note_lost_memory();
  if (held.value() != raw(own_)) put(name, renamed(held, own_));
  put(memory_.superblock().served_as, own_);
  show(Readiness::kCaughtUp);
}

// Loads take whole words.
void CatchUp::show(Readiness readiness) {
  if (readiness_ != readiness) readiness_ = readiness;  // every request reads that line
  put(memory_.at<uint64_t>(Roll::at(memory_.layout(), offsetof(Roll, server))),
      uint64_t{raw(readiness)} << 32 | raw(own_));
}

}  // namespace tenure::device
