tenure_component(agent absl::strings tenure_agent_link tenure_cache tenure_control tenure_offers tenure_cluster tenure_net nlohmann_json::nlohmann_json spdlog::spdlog)
if(TENURE_TESTS)
  target_link_libraries(agent_test PRIVATE tenure_device)
endif()
