# Only its header is used. Processes share digests, and XXH3's results are fixed from that version on.
pkg_check_modules(xxhash REQUIRED libxxhash>=0.8.0)
tenure_component(cache tenure_library absl::btree spdlog::spdlog)
target_include_directories(tenure_cache SYSTEM PRIVATE ${xxhash_INCLUDE_DIRS})
