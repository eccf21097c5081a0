add_test(NAME model COMMAND ${PROJECT_SOURCE_DIR}/model/check.py)
set_tests_properties(model PROPERTIES TIMEOUT 900 LABELS model)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tenure-sim ${sources})
target_link_libraries(tenure-sim PRIVATE tenure_device tenure_worker tenure_agent tenure_manager tenure_audit tenure_extents
                                         nlohmann_json::nlohmann_json)
set_target_properties(tenure-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)

add_test(NAME simulation COMMAND tenure-sim --seeds 1000 --counts)
add_test(NAME simulation_replays COMMAND tenure-sim --seeds 50 --twice)
set_tests_properties(simulation simulation_replays PROPERTIES TIMEOUT 1800 LABELS simulation)
