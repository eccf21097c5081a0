tenure_component(server tenure_net tenure_device tenure_log spdlog::spdlog)
