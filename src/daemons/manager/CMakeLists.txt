tenure_component(manager tenure_control tenure_offers tenure_cluster tenure_net spdlog::spdlog)
if(TENURE_TESTS)
  target_link_libraries(manager_test PRIVATE tenure_device tenure_worker)
endif()
