# What users get: `product` builds it, `cmake --install` installs it, and CPack makes a Debian package of it.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# libtenure: the C++ and C interfaces, with every component that they need inside it.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/libtenure.map)
add_library(tenure SHARED $<TARGET_OBJECTS:tenure_library> $<TARGET_OBJECTS:tenure_extents>
  $<TARGET_OBJECTS:tenure_capi> $<TARGET_OBJECTS:tenure_cache>)
target_link_libraries(tenure PRIVATE tenure_cache tenure_library tenure_extents)
target_link_options(tenure PRIVATE LINKER:--version-script=${exports},--no-undefined,--as-needed
  LINKER:-z,nodelete) # it installs handlers, which must outlast a dlclose
target_include_directories(tenure INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(tenure INTERFACE cxx_std_20)
set_target_properties(tenure PROPERTIES
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR} LINK_DEPENDS ${exports}
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

add_custom_target(product DEPENDS tenure tenure_cli tenure-bench tenure_python)

install(TARGETS tenure_cli tenure-bench)
install(TARGETS tenure EXPORT tenure)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tenure TYPE INCLUDE)
install(EXPORT tenure NAMESPACE tenure:: FILE tenure-config.cmake DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/tenure)
write_basic_package_version_file(tenure-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tenure-config-version.cmake
  DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/tenure)

# Debian's Python looks here under both /usr and /usr/local.
find_package(Python3 REQUIRED COMPONENTS Interpreter)
set(python_version ${Python3_VERSION_MAJOR}.${Python3_VERSION_MINOR})
install(DIRECTORY ${CMAKE_BINARY_DIR}/python/tenure DESTINATION lib/python${python_version}/dist-packages
  PATTERN __pycache__ EXCLUDE)

# systemd likewise, and it finds `tenure` in either.
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME tenure.conf)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/workloads TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Tenure developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "ownership tracker for a shared memory pool")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The three daemons, the commands, and the worker library for C, C++ and Python.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python${python_version})
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/preinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
set(CPACK_STRIP_FILES ON)
include(CPack)
