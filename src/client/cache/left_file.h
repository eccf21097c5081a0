// A small file beside the index, in which a keeper leaves something to the next.
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/bytes.h"

namespace tenure::cache {

class LeftFile {
 public:
  LeftFile(std::filesystem::path agent_socket, const std::string& suffix);

  // Nothing if it is absent, or a stranger's.
  std::optional<Bytes> read() const;
  // A kill leaves the old contents or the new. False, with a warning, if it fails.
  bool write(ByteView bytes) const;
  void remove() const;

 private:
  const std::filesystem::path agent_socket_;
  const std::filesystem::path path_;
};

// For a file that an earlier keeper, of another user, may have made.
void share_if_own(const std::filesystem::path& agent_socket, const std::filesystem::path& path);

}  // namespace tenure::cache
