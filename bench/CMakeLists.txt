pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
tenure_component(bench tenure_library tenure_control tenure_server tenure_audit PkgConfig::hiredis)
target_include_directories(tenure_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(tenure-bench main.cc)
target_link_libraries(tenure-bench PRIVATE tenure_bench)
add_dependencies(tenure-bench tenure_cli)
