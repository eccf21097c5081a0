// The fabric manager's side of extents, for operators and schedulers. It needs the managers' key.
//
// Calls block, and one thread at a time may make them. They throw the errors of error.h, and
// std::invalid_argument for a bad argument. A host is named by its name or its head.
#pragma once

#include <filesystem>
#include <memory>

#include "tenure/extent.h"
#include "tenure/tenure.h"

namespace tenure {

class Fabric {
 public:
  explicit Fabric(const std::filesystem::path& directory);
  Fabric(Fabric&&) noexcept;
  Fabric& operator=(Fabric&&) noexcept;
  ~Fabric();

  // Returns once the blocks are offered. A repeat with the same id returns that offer as it now stands.
  Extent add(const std::string& host, const AddOrder& order, Timeout timeout = kDefaultTimeout);

  // Asks the host's workers for blocks, and returns how many they still hold of them after up to `wait`.
  uint64_t release(const std::string& host, const ReleaseOrder& order, Timeout wait = {});

  // The blocks that reclaim() would take. Throws Unavailable unless every device answers.
  uint64_t held_by(const std::string& host, Timeout timeout = kDefaultTimeout);
  // Fences the host, and returns once its blocks are free.
  void reclaim(const std::string& host, Timeout timeout = kDefaultTimeout);

  Listing list(Timeout timeout = kDefaultTimeout);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure
