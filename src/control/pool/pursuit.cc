#include "control/pool/pursuit.h"

#include <fmt/core.h>

#include "control/pool/allotments.h"

namespace tenure::control {
namespace {

constexpr Duration kRetry = 50ms;

struct Replaced : std::exception {};

class Pursuit {
 public:
  Pursuit(Replicas& replicas, Change change, ChangeOutcome& outcome)
      : runtime_(replicas.ports()[0].reader.runtime()),
        replicas_(replicas),
        change_(std::move(change)),
        outcome_(outcome) {}

  Task<> run() {
    // A device that is away delays each reading, so there are no more than it takes.
    for (bool is_saved = false, is_read = false;;) {
      if (!std::exchange(is_read, false)) co_await settle();
      if (!can_record()) {
        co_await sleep(runtime_, kRetry);
        continue;
      }
      const Policy before = policy_;
      edit();
      if (policy_ != before) {
        outcome_.saved = is_saved = false;
        outcome_.unallotted = !change_.limited.empty();
        continue;
      }
      outcome_.recorded = counter_ != 0 || change_.at_once;
      if (counter_ == 0 && change_.numbered) {
        co_await reserve_counter();
        is_read = true;
        continue;
      }
      if (change_.fence_missing) co_await send_missing_fences();
      if (outcome_.unallotted) {
        const Instant began = runtime_.now();
        const bool ended = co_await allot(replicas_, policy_, copies_, change_.limited);
        if (!ended) co_await sleep(runtime_, runtime_.now() - began);  // so that a rival's round can end
        outcome_.unallotted = !ended || !outcome_.unreached.empty();
      }
      // The devices are read once more afterwards: one may have lost the change, and caught up before the
      // save.
      if (change_.needs_managers && !is_saved) {
        co_await save();
        is_saved = true;
        outcome_.saved = !outcome_.unreached.empty();  // which cannot pass for complete
        continue;
      }
      outcome_.saved = true;
      if (outcome_.complete()) co_return;
      co_await sleep(runtime_, kRetry);
    }
  }

 private:
  bool can_record() const {
    return std::ranges::any_of(copies_, change_.needs_policy ? &Replica::has_policy : &Replica::ok);
  }

  void edit() {
    if (counter_ == 0) {
      if (change_.at_once) change_.at_once(policy_, copies_);
      if (change_.at_once && change_.setting) note_what_has_acted();
      return;
    }
    Setting& setting = change_.setting(policy_);
    if (!word_) word_ = change_.numbered(held_ = setting, copies_, counter_);
    end_if_replaced(setting);
    setting = std::max(setting, *word_);
    if (change_.afterwards) change_.afterwards(policy_, copies_);
  }

  // A device that has caught up knows every counter that was reserved earlier. No other serves anybody.
  void note_what_has_acted() {
    if (!acted_ && std::ranges::none_of(copies_, &Replica::has_caught_up)) return;
    acted_ =
        Setting(acted_ ? acted_->counter() : policy_.highest_counter(), 0, change_.setting(policy_).value());
  }

  // A rival that wants the same replaces nothing.
  void end_if_replaced(Setting seen) const {
    if (acted_ && seen.counter() > acted_->counter() && seen.value() != acted_->value() && seen != word_)
      throw Replaced();
    if (word_ && change_.builds_on_held && held_ < seen && seen < *word_ && seen.value() != held_.value())
      throw Replaced();
    if (word_ && seen > *word_ && (seen.value() != word_->value() || seen.author() < word_->author()))
      throw Replaced();
  }

  Task<> send_missing_fences() {
    for (size_t device = 0; device < copies_.size(); ++device) {
      const std::optional<Fence> fence = change_.fence_missing(device, copies_[device]);
      if (!fence) continue;
      Task<Status> fencing =
          replicas_.ports()[device].fence(copies_[device].heads.id, std::vector(1, *fence));
      const Status status = co_await fencing;
      if (status != Status::kOk && obstacle_on(device) == Status::kOk)
        outcome_.unreached.push_back({DeviceIndex{} + device, status});
    }
  }

  Task<> settle() {
    // Each write is conditional on a reading, so none lands on a word that this has not seen.
    const Replicas::Veto veto = [this](Policy seen) {
      if (change_.veto) change_.veto(seen);
      if (change_.setting) end_if_replaced(change_.setting(seen));
    };
    // The first round with a distant device can take longer than the whole timeout.
    if (are_all_only_slow() && !std::exchange(has_waited_for_slow_, true)) outcome_.unhindered = true;
    const Instant began = runtime_.now();
    copies_ = co_await replicas_.settle(policy_, veto);
    const Duration took = runtime_.now() - began;
    if (!policy_.pool.fits(copies_.size())) {
      throw std::runtime_error(
          fmt::format("the pool has {} devices, but cluster.toml lists {}; bring it up to date",
                      policy_.pool.split.value(), copies_.size()));
    }
    outcome_.unreached.clear();
    for (size_t device = 0; device < copies_.size(); ++device) {
      const Status why = obstacle_on(device);
      if (why != Status::kOk && why != Status::kRemoved)
        outcome_.unreached.push_back({DeviceIndex{} + device, why});
    }
    outcome_.unhindered = outcome_.unreached.empty() && outcome_.managers_needed == 0;
    // One slow reading may be a stall.
    if (outcome_.unreached.empty()) outcome_.lag = std::min(took, std::exchange(last_took_, took));
  }

  // Whether the last round left devices behind, and each has answered since.
  bool are_all_only_slow() const {
    return !outcome_.unreached.empty() && std::ranges::all_of(outcome_.unreached, [this](const auto& each) {
      const ManagerPort& port = replicas_.ports()[raw(each.device)];
      return each.why == Status::kBroken && port.late_at && port.late_at != port.reader.device_time();
    });
  }

  Status obstacle_on(size_t device) const {
    const Replica& copy = copies_[device];
    if (!copy.ok()) return copy.heads.status;
    if (!policy_.may_serve(device, copy.roll.server)) {
      return copy.roll.readiness == Readiness::kWaiting ? Status::kNotReady : Status::kUnnamed;
    }
    const bool needs_round =
        std::ranges::any_of(change_.limited, [this](Head head) { return policy_.limit(head).has_value(); });
    return (needs_round ? copy.serves() : copy.admitting()) ? Status::kOk : Status::kNotReady;
  }

  // A counter is on most disks, as the floor, before any setting has it. So even a change that reached only
  // one disk cannot outrank a later one.
  Task<> reserve_counter() {
    Question question(replicas_);
    for (Answers answers; !answers.suffice_to_read();) {
      const Answers heard = co_await question.listen(copies_, &Answers::suffice_to_read);
      if (!note(heard.ready(), needed_to_read(heard.managers.value()))) co_await sleep(runtime_, kRetry);
      co_await settle();
      answers = question.answers_in(copies_);
    }
    const uint32_t counter = policy_.reserve_counter();
    co_await settle();
    co_await save();
    counter_ = counter;
  }

  // It asks twice. A manager that answered first may since have lost its disk, and caught up from one that
  // did not have the change yet.
  Task<> save() {
    Answers earlier = co_await ask_to_save(std::nullopt);
    for (;;) {
      const Answers later = co_await ask_to_save(earlier);
      if (later.are_most(later.saved_since(earlier))) co_return;
      earlier = later;
    }
  }

  // Ends once most have saved. It listens a little longer if those are not the ones that had `earlier`.
  Task<Answers> ask_to_save(std::optional<Answers> earlier) {
    Question question(replicas_);
    const Question::Enough enough = [&earlier](const Answers& answers) {
      return answers.are_most(answers.saved_since(earlier.value_or(answers)));
    };
    for (;;) {
      const Answers answers = co_await question.listen(copies_, enough);
      if (note(answers.saved(), needed_to_save(answers.managers.value()))) co_return answers;
      co_await sleep(runtime_, kRetry);
      co_await settle();
    }
  }

  // Returns whether they are enough.
  bool note(ManagerSet heard, unsigned needed) {
    const bool is_enough = heard.any() && heard.count() >= needed;
    outcome_.managers_needed = is_enough ? 0 : std::max(needed, 1U);
    outcome_.managers_heard = heard.count();
    outcome_.unhindered = outcome_.unreached.empty() && is_enough;
    return is_enough;
  }

  Runtime& runtime_;
  Replicas& replicas_;
  const Change change_;
  ChangeOutcome& outcome_;
  Policy policy_;
  Change::Copies copies_;
  uint32_t counter_ = 0;          // until one is reserved
  std::optional<Setting> acted_;  // the value that it set at once, with the highest counter of that time
  Duration last_took_{};
  bool has_waited_for_slow_ = false;
  std::optional<Setting> word_;
  Setting held_;  // when that was made
};

}  // namespace

std::string ChangeOutcome::shortfall() const {
  if (replaced) {
    return "Another change has replaced it. See `tenure status`, and run the command again if it should "
           "hold.";
  }
  if (unhindered && !complete()) return "Every device answers, but the time ran out; run the command again.";
  std::string text;
  for (const Unreached& device : unreached) {
    text += fmt::format("device {}: {}. ", raw(device.device), explain(device.why));
  }
  if (managers_needed != 0) {
    text += managers_heard == 0 ? "No manager has saved it"
                                : fmt::format("Only {} of the managers answered", managers_heard);
    text += fmt::format(", and the change waits for {}; start every manager that `tenure health` names. ",
                        managers_needed);
  }
  if (!recorded) return text + "No device is known to have the change; run the command again.";
  if (!unreached.empty()) text += "The other devices have the change, and the managers will finish it. ";
  if (unallotted && unreached.empty())
    text += "The quota is not yet shared out; the managers will finish it. ";
  if (!saved) text += "It is in force, but could be undone until it is saved; run the command again. ";
  if (!text.empty()) text.pop_back();
  return text;
}

Task<bool> pursue(Replicas& replicas, Change change, ChangeOutcome& outcome) {
  Pursuit pursuit(replicas, std::move(change), outcome);
  try {
    co_await pursuit.run();
  } catch (const Replaced&) {
    outcome = {.replaced = true};
  }
  co_return true;
}

}  // namespace tenure::control
