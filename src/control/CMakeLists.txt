tenure_component(control tenure_runtime fmt::fmt nlohmann_json::nlohmann_json)
