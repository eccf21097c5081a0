tenure_component(audit tenure_log absl::flat_hash_map)
