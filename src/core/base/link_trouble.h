// Why this process cannot start a link, when the cause is on its own side: no cipher, no descriptor, no
// route. Such a link is retried like any that broke, but no message may lay it to the device.
#pragma once

#include <string>
#include <string_view>

namespace tenure {

// What one owner, such as a loop, has met. It is forgotten with the owner.
class LinkTroubles {
 public:
  LinkTroubles() = default;
  LinkTroubles(const LinkTroubles&) = delete;
  LinkTroubles& operator=(const LinkTroubles&) = delete;
  ~LinkTroubles();

  // `trouble` is a clause for an error message, or empty if there is none now.
  void set(const std::string& address, std::string_view trouble);
};

// The trouble with the device at `address`, or by default with any. Empty if there is none; valid for ever.
std::string_view link_trouble(std::string_view address = {});

}  // namespace tenure
