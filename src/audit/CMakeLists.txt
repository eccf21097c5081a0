tenure_component(audit tenure_log absl::flat_hash_map)

add_executable(log-speed EXCLUDE_FROM_ALL speed_main.cc)
target_link_libraries(log-speed PRIVATE tenure_audit)
