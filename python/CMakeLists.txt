# The package, laid out in build/python/tenure, so that PYTHONPATH=build/python finds it.
find_package(Python3 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package ${CMAKE_BINARY_DIR}/python/tenure)

file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
Python3_add_library(tenure_python MODULE WITH_SOABI ${sources})
target_link_libraries(tenure_python PRIVATE tenure_cache tenure_library tenure_extents pybind11::headers)
target_link_options(tenure_python PRIVATE LINKER:--exclude-libs,ALL
  LINKER:--wrap=__gxx_personality_v0)  # see thread_exit.cc
set_target_properties(tenure_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET hidden)

file(GLOB_RECURSE files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/tenure
  tenure/*.py tenure/*.pyi tenure/py.typed)
foreach(file IN LISTS files)
  configure_file(tenure/${file} ${package}/${file} COPYONLY)
endforeach()
