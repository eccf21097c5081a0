# It needs a cluster, so tests/cluster/test_fault_library.py runs it, and ctest does not.
add_executable(library_test library_test.cc)
target_link_libraries(library_test PRIVATE tenure_library GTest::gtest_main)
set_target_properties(library_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
