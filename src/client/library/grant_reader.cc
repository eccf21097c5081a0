#include "client/library/grant_reader.h"

#include "client/library/engine.h"

namespace tenure::library {

bool GrantReader::update(const Worker& worker, Grant& grant) {
  const Grant latest = worker.engine_->with_core([](const worker::WorkerCore& core) {
    const worker::Router& router = core.router();
    Grant copy = router.grant();
    for (size_t device = 0; device < router.devices(); ++device) {
      if (router.tenancy(device))
        copy.devices[device].credential = router.tenancy(device)->session.claims().credential();
    }
    return copy;
  });
  return std::exchange(grant, latest) != latest;
}

}  // namespace tenure::library
