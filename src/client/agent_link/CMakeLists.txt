tenure_component(agent_link tenure_control tenure_net tenure_runtime fmt::fmt nlohmann_json::nlohmann_json)
