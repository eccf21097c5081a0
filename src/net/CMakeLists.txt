tenure_component(net tenure_runtime)
