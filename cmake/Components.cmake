# The libraries that we build on, and the one rule that turns a folder into a component.

# An active conda environment is on PATH, and its libraries are other versions, built to go with each other.
# To build on libraries that are not the system's, name their place in CMAKE_PREFIX_PATH.
set(CMAKE_FIND_USE_SYSTEM_ENVIRONMENT_PATH OFF)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
add_compile_definitions(TENURE_VERSION="${PROJECT_VERSION}" $<$<BOOL:${TENURE_NARROW}>:TENURE_NARROW>)
include_directories(${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
if(TENURE_SANITIZE)
  add_compile_options(-fsanitize=${TENURE_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1
    $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>) # instrumented code misleads it
  # A sanitized program that can be moved has millions of relocations, which cost each start 80 MB.
  add_link_options(-fsanitize=${TENURE_SANITIZE} $<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-no-pie>)
endif()
if(TENURE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_custom_target(fuzzers)
endif()
if(TENURE_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
  add_library(steady_wall_clock OBJECT ${PROJECT_SOURCE_DIR}/tests/steady_wall_clock.cc)
endif()

# tenure_test_program(NAME SOURCES LIBRARY...): a program in build/test, which may open the formats' samples.
function(tenure_test_program name sources)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
  target_compile_definitions(${name} PRIVATE
    TENURE_FORMATS="${PROJECT_SOURCE_DIR}/docs/formats" TENURE_WORKLOADS="${PROJECT_SOURCE_DIR}/workloads")
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/test)
endfunction()

# tenure_component(NAME LIBRARY...): the folder's sources become tenure_NAME, its *_test.cc NAME_test,
# and each X_fuzz.cc the fuzzer NAME_X_fuzz.
function(tenure_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|main)\\.cc$")
  add_library(tenure_${name} STATIC ${sources})
  target_link_libraries(tenure_${name} PUBLIC ${ARGN})

  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  if(TENURE_TESTS AND tests)
    tenure_test_program(${name}_test "${tests}" tenure_${name} GTest::gmock GTest::gtest_main rapidcheck
      steady_wall_clock)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 900)
  endif()

  if(TENURE_FUZZ)
    file(GLOB fuzzers CONFIGURE_DEPENDS *_fuzz.cc)
    foreach(source IN LISTS fuzzers)
      cmake_path(GET source STEM stem)
      add_executable(${name}_${stem} ${source})
      target_link_libraries(${name}_${stem} PRIVATE tenure_${name} -fsanitize=fuzzer)
      set_target_properties(${name}_${stem} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzz)
      add_dependencies(fuzzers ${name}_${stem})
    endforeach()
  endif()
endfunction()
