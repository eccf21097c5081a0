#include "client/cache/sharing/offer_search.h"

#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

using library::GrantReader;

constexpr Duration kPause = 100ms;
constexpr int kReadingsWithoutOffer = 30;

}  // namespace

void OfferSearch::look(std::span<const Era> awaited) {
  const GrantReader::Devices devices = GrantReader::survey(worker_, read_since_);
  if (Instant::clock::now() < read_since_ + kPause) return;
  GrantReader::update(worker_, grant_);
  for (const Ticket& device : grant_.devices) {
    const auto is_there = [&device](uint64_t block) { return block - device.first_block < device.blocks; };
    if (device.removed || (!blocks_.empty() && std::ranges::none_of(blocks_, is_there))) continue;
    const std::optional<Era> era = era_of(device);
    if (era && devices.drains.contains(raw(*era)) && std::ranges::count(awaited, *era) == 0) continue;
    if (!devices.all_up) readings_ = 0;
    return;
  }
  read_since_ = Instant::clock::now();
  is_called_off_ = ++readings_ >= kReadingsWithoutOffer;
  if (is_called_off_) stop_();
}

std::optional<Claim> OfferSearch::step(std::span<const Era> awaited) {
  if (!is_called_off_ && !answer_.valid() && Instant::clock::now() >= accepts_at_) {
    const auto answer = std::make_shared<std::promise<Result<Claim>>>();
    answer_ = answer->get_future();
    stop_ = worker_.accept_async(
        {.tag = tag_, .provisional = true},
        [answer](Result<Claim> result) { answer->set_value(std::move(result)); }, kParcelLifetime);
  }
  if (!answer_.valid() || answer_.wait_for(0s) != std::future_status::ready) {
    if (!is_called_off_) look(awaited);
    return std::nullopt;
  }
  Result<Claim> result = answer_.get();
  stop_ = [] {};
  if (!result.ok()) {
    accepts_at_ = Instant::clock::now() + kPause;
    return std::nullopt;
  }
  readings_ = 0;
  is_called_off_ = false;
  return std::move(result.value());
}

}  // namespace tenure::cache
