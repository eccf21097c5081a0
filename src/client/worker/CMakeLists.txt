tenure_component(worker tenure_offers absl::any_invocable)
if(TENURE_TESTS)
  target_link_libraries(worker_test PRIVATE tenure_device)
endif()
