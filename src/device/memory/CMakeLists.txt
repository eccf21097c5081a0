tenure_component(device tenure_protocol)

if(TENURE_TESTS)
  target_link_libraries(device_test PRIVATE tenure_audit)
endif()
