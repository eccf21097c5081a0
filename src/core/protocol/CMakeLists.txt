tenure_component(protocol tenure_base PkgConfig::sodium)
