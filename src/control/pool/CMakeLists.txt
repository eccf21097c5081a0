tenure_component(control tenure_cluster tenure_runtime fmt::fmt nlohmann_json::nlohmann_json)
if(TENURE_TESTS)
  target_link_libraries(control_test PRIVATE tenure_device)
endif()
