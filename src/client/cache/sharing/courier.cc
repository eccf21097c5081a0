#include "client/cache/sharing/courier.h"

#include "client/cache/sharing/asks.h"

namespace tenure::cache {
namespace {

bool fetch(const std::stop_token& stop, Worker& worker, Switchboard& board, Lines::Waits waits,
           DeviceSet needed, std::span<const PlannedAsk> planned) {
  Switchboard::Borrowed lines;
  waits.interrupted = [stop] { return stop.stop_requested(); };
  try {
    lines = board.borrow_spare(worker);
    if (lines) lines->begin(std::move(waits));
  } catch (const std::system_error&) {  // the process has no descriptor to spare
    return false;
  }
  if (!lines || (needed & ~lines->prompt()).any()) return false;
  Asks asks(*lines, Errand::kGet);
  for (const PlannedAsk& ask : planned) asks.send(ask.holder, ask.device, ask.keys);
  asks.finish(board);
  return true;
}

}  // namespace

Courier::Courier(Lines& callers, Switchboard& board, std::span<const PlannedAsk> asks) : callers_(callers) {
  std::packaged_task<decltype(fetch)> errand(fetch);
  std::future<bool> has_asked = errand.get_future();
  try {
    const SignalsHeldOff held_off;
    std::jthread thread(std::move(errand), std::ref(callers.worker()), std::ref(board), callers.waits(),
                        callers.prompt(), asks);
    running_ = std::make_unique<Running>(Running{std::move(has_asked), std::move(thread)});
  } catch (const std::system_error&) {  // the process is at its limit of threads
  }
}

Courier::~Courier() {
  if (!process_.is_this()) std::ignore = running_.release();  // a callback has forked, so there is no thread
}

bool Courier::finish() {
  if (!running_) return false;
  for (bool stops = callers_.is_interrupted();; stops = callers_.waits().interrupted()) {
    if (stops) running_->thread.request_stop();
    if (running_->has_asked.wait_for(kInterruptCheck) == std::future_status::ready)
      return running_->has_asked.get();
  }
}

}  // namespace tenure::cache
