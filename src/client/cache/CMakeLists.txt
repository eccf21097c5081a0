# Processes share digests, and XXH3's results are fixed from that version on.
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash>=0.8.0)
tenure_component(cache tenure_library absl::btree spdlog::spdlog PkgConfig::xxhash)
# Its handler of SIGBUS can run inside one of ThreadSanitizer's atomics, whose lock is not recursive.
set_source_files_properties(index_mapping.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
