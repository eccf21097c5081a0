#include "client/cache/drain_reporter.h"

#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using library::GrantReader;

constexpr Duration kPatience = 250ms;  // for which the keeper serves nobody
constexpr Duration kHintInterval = 5ms;
constexpr int kRepeats = 40;  // since a store is lost with its link

}  // namespace

DrainReporter::DrainReporter(Worker& worker, const Index& index, const EvictionCounts& evictions)
    : worker_(worker), index_(index), evictions_(evictions) {
  // Ahead of the release of the last block, if the last keeper has begun a drain.
  if (report().is_leaving()) flush();
  tend();
}

// It stores nothing until then, or a count would fall.
bool DrainReporter::has_learnt(Duration patience) {
  if (evicted_before_) return true;
  GrantReader::Devices devices = GrantReader::survey(worker_, Instant::min());
  if (!devices.report && patience > 0s) devices = GrantReader::await_survey(worker_, patience);
  if (!devices.report) return false;
  DrainReport& own = index_.header().drains;
  if (own.host_drains == 0) {
    own = *devices.report;
  } else if (!has_past_) {
    own.host_drains += (devices.report->host_drains + 1) / 2 * 2;
  }
  evicted_before_ = own.evicted = devices.report->evicted;
  return true;
}

void DrainReporter::count_evictions() {
  const uint64_t more = evictions_.for_room() - std::exchange(seen_, evictions_.for_room());
  if (!report().is_leaving()) evicted_ += more;
  const uint64_t total = evicted_before_.value_or(0) + evicted_;
  if (std::exchange(index_.header().drains.evicted, total) != total) repeats_ = kRepeats;
}

void DrainReporter::change(absl::FunctionRef<void(DrainReport&)> edit) {
  has_learnt(kPatience);
  count_evictions();
  edit(index_.header().drains);
  flush();
}

void DrainReporter::flush() {
  has_learnt(kPatience);
  repeats_ = kRepeats;
  tend();
}

bool DrainReporter::hint() {
  if (!evicted_before_ || seen_ == evictions_.for_room()) return false;
  const Instant now = Instant::clock::now();
  if (now < hinted_at_ + kHintInterval) return true;
  hinted_at_ = now;
  count_evictions();
  GrantReader::report_drains(worker_, report(), 1);
  return false;
}

void DrainReporter::tend() {
  if (!has_learnt(0s)) return;
  count_evictions();
  // An added device, and one with new memory, begin with a blank report.
  if (report() != DrainReport() && GrantReader::update(worker_, grant_)) repeats_ = kRepeats;
  if (repeats_ == 0) return;
  --repeats_;
  GrantReader::report_drains(worker_, report(), kMaxDevices);
}

}  // namespace tenure::cache
