# They need a cluster, so test_short_heap.py runs them. A sanitizer has a malloc of its own.
if(NOT TENURE_SANITIZE)
  add_library(short_heap SHARED short_heap.cc)
  set_target_properties(short_heap PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
  tenure_test_program(short_heap_test calls_test.cc short_heap tenure GTest::gtest_main)
endif()
