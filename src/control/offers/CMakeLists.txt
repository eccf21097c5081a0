tenure_component(offers tenure_control absl::inlined_vector)
