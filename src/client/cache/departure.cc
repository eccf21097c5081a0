#include "client/cache/departure.h"

#include <spdlog/spdlog.h>

#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

constexpr Duration kReadingLasts = 3s;
constexpr Duration kTurn = 50ms;
constexpr Duration kGetsEndWithin =
    10s;                            // of values that have been passed on, unless their askers are paused
constexpr int kReportRepeats = 40;  // since a store is lost with its link

}  // namespace

DrainReporter::DrainReporter(Worker& worker, const Index& index) : worker_(worker), index_(index) {
  tend();  // ahead of the release of the last block
}

void DrainReporter::change(absl::FunctionRef<void(DrainReport&)> edit) {
  edit(index_.header().drains);
  repeats_ = kReportRepeats;
  tend();
}

void DrainReporter::tend() {
  // After a fence, and on an added device, its slot begins with a blank report.
  const bool is_blank = std::ranges::equal(bytes_of(report()), bytes_of(DrainReport()));
  if (!is_blank && library::GrantReader::update(worker_, grant_)) repeats_ = kReportRepeats;
  if (repeats_ == 0) return;
  --repeats_;
  library::GrantReader::report_drains(worker_, report());
}

void Departure::begin() {
  const bool resumes = reporter_.report().is_leaving();
  if (since_ || (store_.block_count() == 0 && !resumes)) return;
  since_ = Instant::clock::now();
  if (resumes) return;
  unshared_ = 0;
  reporter_.change([](DrainReport& report) {
    report = {
        .host_drains = report.host_drains + 1, .series = report.series, .by_devices = report.by_devices};
  });
}

void Departure::begin_if_drained() {
  const auto devices = library::GrantReader::survey(worker_, Instant::clock::now() - kReadingLasts);
  if (devices.host_is_drained.value_or(false)) begin();
}

bool Departure::recheck() {
  if (!since_ && !reporter_.report().is_leaving()) return false;
  // The last keeper may have begun it.
  const auto is_drained = library::GrantReader::survey(worker_, since_.value_or(started_)).host_is_drained;
  if (is_drained) *is_drained ? begin() : end(noted());
  return is_under_way();
}

// Not under the lock, since the lender must go on answering.
void Departure::erase_cleared() {
  std::map<NamespaceId, ClearEpoch> epochs;
  {
    const MutexLock lock(bequest_->mutex);
    epochs = bequest_->new_epochs;
  }
  store_.erase_cleared(epochs);
  const MutexLock lock(bequest_->mutex);
  if (bequest_->new_epochs == epochs) bequest_->new_epochs.clear();
}

void Departure::step() {
  if (!since_) return;
  if (!bequest_ && store_.has_shared_values()) {
    if (store_.has_shared_writers()) return;
    lender_.bequeath(bequest_ = std::make_shared<BequestNews>(store_.shared_spaces(), store_.latest_epoch(),
                                                              reporter_.drain_id(), noted()));
  }
  Will::Tally tally = noted();
  if (bequest_) {
    lender_.start();
    erase_cleared();
    store_.release_empty_blocks();  // in a full pool, the heirs wait for them
    if (Instant::clock::now() > turned_at_ + kTurn &&
        library::GrantReader::survey(worker_, turned_at_).host_is_drained.has_value()) {
      turned_at_ = Instant::clock::now();
      bequest_->keeper_has_turned = true;
    }
    const MutexLock lock(bequest_->mutex);
    unshared_ += store_.evict_values(std::exchange(bequest_->to_evict, {}));
    if (!bequest_->outcome) return;
    tally = *bequest_->outcome;
  }
  if (store_.has_late_readers(kGetsEndWithin)) return;
  // The managers' figures outlast a drain that is called off.
  const auto devices =
      library::GrantReader::survey(worker_, std::max(*since_, Instant::clock::now() - kReadingLasts));
  if (!devices.host_is_drained.value_or(false)) return;
  if (bequest_) {
    spdlog::info("other hosts took {} of {} shared values; {} found no room, and {} could not be moved",
                 tally.passed_on, tally.passed_on + tally.without_room + tally.out_of_reach,
                 tally.without_room, tally.out_of_reach);
    if (tally.evicted > 0)
      spdlog::info("of those without room, {} were evicted by their heirs", tally.evicted);
  }
  unshared_ += store_.count_values([](const IndexEntry& entry) { return !is_shared(entry.space); });
  end(tally);
  spdlog::info("giving back the last {} blocks", store_.block_count());
  store_.evict_blocks(store_.coldest_blocks(store_.block_count()));
}

void Departure::suspend() {
  if (!bequest_) return;
  const MutexLock lock(bequest_->mutex);
  unshared_ += store_.evict_values(std::exchange(bequest_->to_evict, {}));
  note(bequest_->gone, false);
}

void Departure::end(const Will::Tally& tally) {
  since_.reset();
  lender_.bequeath(bequest_ = nullptr);
  note(tally, true);
}

void Departure::note(const Will::Tally& tally, bool has_ended) {
  reporter_.change([&](DrainReport& report) {
    report = {report.host_drains + (has_ended ? 1 : 0),
              tally.passed_on,
              {tally.without_room, tally.out_of_reach},
              unshared_,
              report.series,
              report.by_devices};
  });
}

Will::Tally Departure::noted() const {
  const DrainReport& report = reporter_.report();
  return {report.passed_on, report.shared.without_room, report.shared.out_of_reach};
}

}  // namespace tenure::cache
