file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tenure_cli ${sources})
set_target_properties(tenure_cli PROPERTIES OUTPUT_NAME tenure)

foreach(name cluster net device server log audit control agent manager supervisor extents)
  target_link_libraries(tenure_cli PRIVATE $<TARGET_NAME_IF_EXISTS:tenure_${name}>)
endforeach()
target_link_libraries(tenure_cli PRIVATE spdlog::spdlog nlohmann_json::nlohmann_json)
