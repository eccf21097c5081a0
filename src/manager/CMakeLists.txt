tenure_component(manager tenure_control tenure_offers tenure_cluster tenure_net spdlog::spdlog)
