# Programs that time one part alone. They assert nothing, so ctest does not run them.
tenure_test_program(device_speed device.cc tenure_device tenure_log)
tenure_test_program(log_speed log.cc tenure_audit)
tenure_test_program(control_speed control.cc tenure_agent)
target_compile_definitions(control_speed PRIVATE TENURE_PROGRAM="$<TARGET_FILE:tenure_cli>")
add_dependencies(control_speed tenure_cli)
tenure_test_program(library_speed library.cc tenure_library)
tenure_test_program(take_speed take.cc tenure_library)
tenure_test_program(insert_speed insert.cc tenure fmt::fmt)

# For python/bench/data_speed.py.
tenure_test_program(value_mover value_mover.cc tenure)
tenure_test_program(bare_mover bare_mover.cc tenure_bench)
tenure_test_program(delay_line delay_line.cc tenure_bench)
