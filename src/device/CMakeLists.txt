tenure_component(device tenure_protocol)

if(TENURE_TESTS)
  target_link_libraries(device_test PRIVATE tenure_audit)
  target_compile_definitions(device_test PRIVATE TENURE_SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")
  add_executable(device_speed speed_main.cc)
  target_link_libraries(device_speed PRIVATE tenure_device)
  set_target_properties(device_speed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
endif()
