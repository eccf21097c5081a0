tenure_component(log tenure_protocol spdlog::spdlog absl::strings absl::time nlohmann_json::nlohmann_json)
