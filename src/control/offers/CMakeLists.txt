tenure_component(offers tenure_control absl::inlined_vector)
if(TENURE_TESTS)
  target_link_libraries(offers_test PRIVATE tenure_device)
endif()
