# It needs a cluster, so tests/library/test_library.py runs it, and ctest does not.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
tenure_test_program(library_test "${sources}" tenure_cache tenure_extents GTest::gtest_main)
