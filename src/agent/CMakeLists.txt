tenure_component(agent tenure_control tenure_offers tenure_cluster tenure_net nlohmann_json::nlohmann_json spdlog::spdlog)
