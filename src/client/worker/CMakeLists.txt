tenure_component(worker tenure_offers absl::any_invocable absl::flat_hash_set)
if(TENURE_TESTS)
  target_link_libraries(worker_test PRIVATE tenure_device)
endif()
