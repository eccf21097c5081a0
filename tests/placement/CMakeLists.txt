# Workloads on a simulated clock: see docs/formats/placement.md.
add_library(tenure_play STATIC network.cc play.cc)
target_link_libraries(tenure_play PUBLIC tenure_bench tenure_manager)
tenure_test_program(placement_speed main.cc tenure_play)

tenure_test_program(placement_test placement_test.cc tenure_play GTest::gtest_main)
# They have one thread and no clock, so a sanitizer would add only time.
if(NOT TENURE_SANITIZE)
  gtest_discover_tests(placement_test TEST_FILTER "Quick/*" DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 300 COST 10)
  add_test(NAME placement_long COMMAND placement_test --gtest_filter=Whole/*)
  set_tests_properties(placement_long PROPERTIES LABELS long TIMEOUT 3600)
endif()
