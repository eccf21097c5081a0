// Does all that touches the cluster's folder, which may hang while daemons must still be restarted.
#pragma once

#include <spdlog/spdlog.h>

#include <future>

#include "core/net/side_thread.h"

namespace tenure::supervisor {

struct FolderHangs : std::system_error {
  FolderHangs() : std::system_error(EBUSY, std::generic_category(), "the cluster's folder hangs") {}
};

class FolderThread {
 public:
  // Until this is called, run() waits for as long as it takes.
  void lose_patience() { most_turns_ = kPatience / kTurn; }

  // Returns or throws as `work` does. But if that is slow, it throws FolderHangs, and so do later calls until
  // `work` has ended. So `work` must own all that it uses.
  template <typename Work>
  std::invoke_result_t<Work> run(Work work) {
    if (hangs()) throw FolderHangs();
    const auto job = std::make_shared<std::packaged_task<std::invoke_result_t<Work>()>>(
        [work = std::move(work)]() mutable { return Work(std::move(work))(); });
    auto result = job->get_future();
    last_ = thread_.run([job] { return (*job)(), true; });
    // By turns, so that a pause of this whole process is not taken for the folder's.
    for (int64_t turn = 0; turn < most_turns_ && last_.running(); ++turn) loop_.turn(loop_.now() + kTurn);
    if (last_.running()) throw FolderHangs();
    return result.get();
  }

  // The output may lie in the folder too, so a message waits its turn.
  void say(spdlog::level::level_enum level, std::string text) {
    std::ignore = thread_.run([level, text = std::move(text)] { return spdlog::log(level, text), true; });
  }

 private:
  static constexpr Duration kPatience = 1s;  // an agent that dies meanwhile is still back in time
  static constexpr Duration kTurn = 20ms;

  bool hangs() {
    if (last_.running()) loop_.turn(loop_.now());
    return last_.running();
  }

  int64_t most_turns_ = INT64_MAX;
  net::Loop loop_;
  net::SideThread thread_{loop_};
  Task<bool> last_;
};

}  // namespace tenure::supervisor
