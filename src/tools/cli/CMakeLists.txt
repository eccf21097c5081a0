file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tenure_cli ${sources})
set_target_properties(tenure_cli PROPERTIES OUTPUT_NAME tenure)

target_link_libraries(tenure_cli PRIVATE
  tenure_agent tenure_audit tenure_cache tenure_extents tenure_manager tenure_monitor tenure_server tenure_supervisor)
