tenure_component(server tenure_net $<TARGET_NAME_IF_EXISTS:tenure_device> tenure_log spdlog::spdlog)
