# toml++ is used header-only, in toml.cc alone, so that the worker library needs no copy of it at run time.
tenure_component(cluster tenure_protocol)
if(TENURE_TESTS)
  target_compile_definitions(cluster_test PRIVATE TENURE_SAMPLE="${PROJECT_SOURCE_DIR}/docs/formats/cluster.toml")
endif()
