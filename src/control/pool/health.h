// What in a pool needs an operator.
#pragma once

#include <nlohmann/json.hpp>

namespace tenure::control {

// From the result of summarize(): an array of {"kind", "subject", "what", "next"}, devices first.
// It is empty if nothing needs an operator. What an operator has ordered, such as a ban, is not listed.
nlohmann::json find_problems(const nlohmann::json& status);

}  // namespace tenure::control
