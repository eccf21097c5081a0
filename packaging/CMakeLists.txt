# What users get: `product` builds it, `cmake --install` installs it, and CPack makes a Debian package of it.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_custom_target(product)
foreach(target tenure_cli tenure-bench tenure_python)
  if(TARGET ${target})
    add_dependencies(product ${target})
  endif()
endforeach()
install(TARGETS tenure_cli)
