tenure_component(supervisor tenure_cluster spdlog::spdlog)
