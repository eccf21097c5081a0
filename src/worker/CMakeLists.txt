tenure_component(worker tenure_runtime absl::any_invocable)
