# Workloads on a simulated clock: see docs/placement.md.
add_library(tenure_play STATIC network.cc play.cc)
target_link_libraries(tenure_play PUBLIC tenure_bench tenure_manager)
tenure_test_program(placement_speed main.cc tenure_play)
