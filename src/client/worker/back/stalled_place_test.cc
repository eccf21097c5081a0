#include <gtest/gtest.h>

#include "client/worker/testing.h"

namespace tenure::worker {
namespace {

// The figures lag, so they may show room coming on the place that the claim has just given up.
TEST(StalledPlace, IsNotOneWhereRoomIsComingThoughTheLastHadMore) {
  control::TestPool pool;
  WorkerCore core(pool);
  core.update(grant_on_new_devices(pool, 3, 1000));
  Demand demand(core.router(), [] {});
  const auto device_after = [&](uint8_t place, uint32_t free) {
    pool.pass(100ms);
    demand.stand(500, WorkerRecord::kWaits, 0);
    Figures figures;
    figures.place = DeviceIndex{place};
    figures.free[place] = free;
    demand.review_place(figures, true);
    return raw(demand.next_record(0, std::nullopt, false).device);
  };
  while (device_after(0, 2) == 0) continue;
  ASSERT_EQ(device_after(0, 400), 1);
  for (uint32_t free = 10; free < 200; free += 10) ASSERT_EQ(device_after(1, free), 1) << free;
}

}  // namespace
}  // namespace tenure::worker
