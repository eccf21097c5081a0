// Writing in a cluster's folder. What root writes there, as under sudo, goes to the owner of the folder,
// whose daemons have to read it.
#pragma once

#include <filesystem>
#include <string_view>

namespace tenure::cluster {

// Nobody ever sees the file with other contents, another owner or another mode than its old ones or these.
void write_in_folder(const std::filesystem::path& file, std::string_view text, std::filesystem::perms mode);

// Gives what this process has made to the owner of the folder that it is in.
void give_to_folders_owner(const std::filesystem::path& path);

}  // namespace tenure::cluster
