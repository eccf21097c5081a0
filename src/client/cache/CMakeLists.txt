tenure_component(cache tenure_library absl::btree spdlog::spdlog)
