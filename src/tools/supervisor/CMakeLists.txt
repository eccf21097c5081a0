tenure_component(supervisor tenure_cluster tenure_net spdlog::spdlog)
