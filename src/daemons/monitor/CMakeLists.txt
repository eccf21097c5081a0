pkg_check_modules(web REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd prometheus-cpp-core)
tenure_component(monitor tenure_agent tenure_manager tenure_server tenure_log PkgConfig::web)

# The live page's files become string constants.
foreach(kind html css js)
  file(READ page/page.${kind} page_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/page.${kind})
endforeach()
configure_file(page/page.h.in page.h @ONLY)
target_include_directories(tenure_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

include(GNUInstallDirs)
install(FILES alerts.yml dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/tenure)
