tenure_test_program(capi_test capi_test.c tenure_capi)
target_compile_options(capi_test PRIVATE -pedantic)
set_target_properties(capi_test PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
tenure_test_program(exit_test exit_test.c tenure_capi)
