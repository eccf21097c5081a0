tenure_component(worker tenure_offers absl::any_invocable absl::inlined_vector)
