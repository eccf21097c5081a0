tenure_component(extents tenure_offers tenure_control tenure_cluster tenure_net)
if(TENURE_TESTS)
  target_link_libraries(extents_test PRIVATE tenure_device)
endif()
