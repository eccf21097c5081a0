# It needs a cluster, so tests/cluster/test_fault_library.py runs it, and ctest does not.
tenure_test_program(library_test library_test.cc tenure_library GTest::gtest_main)
