tenure_component(worker tenure_offers absl::any_invocable absl::inlined_vector)
if(TENURE_TESTS)
  target_link_libraries(worker_test PRIVATE tenure_device)
endif()
