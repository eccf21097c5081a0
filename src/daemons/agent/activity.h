// A host's totals of its workers' counts: the cache's by namespace, and refusals as busy by device. They do
// not fall when a worker leaves.
#pragma once

#include <deque>
#include <map>

#include "client/agent_link/messages.h"
#include "core/protocol/cache_counts.h"
#include "daemons/agent/state.h"

namespace tenure::agent {

struct CacheCount {
  size_t event = 0;
  std::string id;
  std::string name;
  uint64_t rise = 0;
  Instant came_at = Instant::max();
};

class Activity {
 public:
  // What the members of `state` have done until they are first heard is left out: an earlier agent had it.
  explicit Activity(const State& state);

  // Takes the members' answers on the topic "metrics". One that makes no sense counts for nothing.
  void add(const std::map<Use, const Json*>& answers, const State& state, Instant now);
  // Takes that of one who has just joined, so that all it does from now on counts, asked or not.
  void add_first(Use use, const Json& answer, Instant now);
  // Takes that of one who is leaving, and may have stopped being a member a moment ago.
  void add_last(Use use, const Json& answer, Instant now);
  Json totals() const;

 private:
  struct Seen {
    bool inherited = false;
    uint64_t round = 0;  // the last in which it was a member
    std::map<std::string, uint64_t> counts;

    uint64_t rise(const std::string& name, uint64_t count);
  };
  struct Space {
    std::array<uint64_t, kCacheEvents.size()> counts{};
    uint64_t round = 0;  // the last in which a worker named it
  };

  void take(Seen& seen, const Json& answer);
  void file_counts(Instant now);
  Space& space_named(const std::string& name);

  std::map<Use, Seen> seen_;
  std::deque<Use> left_;
  std::map<std::string, std::string> names_;  // by id
  std::vector<CacheCount> unfiled_;
  std::map<std::string, Space> spaces_;
  std::map<size_t, uint64_t> busy_;
  uint64_t round_ = 0;
};

}  // namespace tenure::agent
