// One process in place of all the devices, which only moves bytes between sockets and its memory.
#include "bench/bare/store.h"
#include "bench/testbed.h"
#include "core/config/runtime_folder.h"

namespace tenure::bench {
namespace {

class SocketsTestbed : public Testbed {
 public:
  explicit SocketsTestbed(const RunContext& context) : address_(picker_->pick()) {
    const uint64_t size = fixed_parts(context.workload).back() * kBlockBytes;
    context.processes.enlist({Party::kDevice, 0},
                             {cluster::own_executable(), "--serve-sockets", address_, std::to_string(size)});
  }

  bool ready() override {
    try {
      open_socket(address_, false);
    } catch (const std::system_error&) {
      return false;
    }
    picker_.reset();
    return true;
  }

  void describe(WorkerJob& job) const override { job.address = address_; }

 private:
  std::optional<cluster::PortPicker> picker_{std::in_place};  // until the port is taken
  const std::string address_;
};

}  // namespace

std::unique_ptr<Testbed> start_sockets(const RunContext& context) {
  return std::make_unique<SocketsTestbed>(context);
}

}  // namespace tenure::bench
