// On which device each recent group of values lies. To forget one costs only its next batch's place.
#pragma once

#include <optional>
#include <unordered_map>

#include "client/cache/messages.h"

namespace tenure::cache {

class Homes {
 public:
  // Only the first group that comes after another joins it. Or all prompts would follow one system prompt.
  std::optional<Era> find(const Grouping& batch);
  void note(const Grouping& batch, Era era);

 private:
  struct Group {
    Era era{};
    bool is_followed = false;
  };

  Group* group(uint64_t name);

  std::unordered_map<uint64_t, Group> newer_;
  std::unordered_map<uint64_t, Group> older_;
};

}  // namespace tenure::cache
