// What one killed reader costs another namespace. It belongs in src/client/cache/.
#include <gtest/gtest.h>

#include "client/cache/testing.h"

namespace tenure::cache {

TEST(Neighbours, OfAValueThatIsEvictedForItsCapacity) {
  TestCache cache;
  cache.supply.share = 64;  // mostly free
  cache.store->set_capacities({{cache.index->id_of("bounded"), kBlockBytes}});
  for (int key = 0; key < 32; ++key) {
    ASSERT_TRUE(cache.set(std::to_string(key), 64 << 10, "bounded") && cache.set(std::to_string(key), 64 << 10));
  }
  cache.index->begin_read(cache.find("0", "bounded")->entry);
  ASSERT_TRUE(cache.set("one more", 64 << 10, "bounded"));
  int lost = 0;
  for (int key = 0; key < 32; ++key) lost += cache.find(std::to_string(key)) ? 0 : 1;
  std::cout << "OUTCOME evictions " << cache.index->header().evictions << ", of the other namespace " << lost << "\n";
}

}  // namespace tenure::cache
