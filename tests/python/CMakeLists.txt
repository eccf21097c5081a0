add_executable(capi_test capi_test.c)
target_link_libraries(capi_test PRIVATE tenure_capi)
target_compile_options(capi_test PRIVATE -pedantic)
set_target_properties(capi_test PROPERTIES
  C_STANDARD 99 C_EXTENSIONS OFF RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
