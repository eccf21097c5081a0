tenure_component(capi tenure_library)
