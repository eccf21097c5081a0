tenure_component(log tenure_protocol spdlog::spdlog)
