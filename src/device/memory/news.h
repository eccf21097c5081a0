// Tells each link which of the records that concern it have changed, so that nobody need poll them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "core/protocol/identity.h"
#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure::device {

// The versions of one head's records, or for managers those of all heads.
struct alignas(16) Versions {
  static constexpr unsigned kBits = 16;  // for each topic

  std::atomic<uint64_t> counts = 0;
  std::atomic<uint8_t> awaited = 0;  // the topics that have not changed since some link's last reply
};

// One link's place in the news. Only its lane uses it.
class NewsReader {
 public:
  NewsReader() = default;  // which hears nothing
  explicit NewsReader(std::shared_ptr<Versions> versions)
      : versions_(std::move(versions)), told_(~versions_->counts) {}

  // What has changed since it was last told, which at first is everything. Call it after a request's effects.
  News for_reply() const;
  // The same for a kRung event, which must not be sent if there is none.
  News for_event() const;

 private:
  std::shared_ptr<Versions> versions_;
  mutable uint64_t told_ = 0;
};

class NewsDesk {
 public:
  // `tell` asks for events to that head's workers, or with no head to the managers.
  NewsDesk(const Layout& layout, std::function<void(std::optional<Head>)> tell)
      : layout_(layout), tell_(std::move(tell)) {}

  // Workers hear on their links for claims, and managers on those for watching.
  NewsReader reader_for(const Identity& who);
  // Call it once bytes of the control area have changed.
  void note(Address address, uint64_t length);

 private:
  void raise(Topic topic, std::optional<Head> head);

  const Layout& layout_;
  const std::function<void(std::optional<Head>)> tell_;
  using AllVersions = std::array<Versions, kMaxHeads + 1>;  // the managers' last
  const std::shared_ptr<AllVersions> versions_ = std::make_shared<AllVersions>();
};

}  // namespace tenure::device
