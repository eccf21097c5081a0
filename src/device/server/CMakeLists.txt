tenure_component(server tenure_cluster tenure_net tenure_device tenure_log nlohmann_json::nlohmann_json spdlog::spdlog)
