tenure_component(runtime tenure_protocol fmt::fmt)
