// What in a pool needs an operator.
#pragma once

#include "control/pool/summary.h"

namespace tenure::control {

struct Problem {
  std::string kind;
  std::string subject;
  std::string what;
  std::string next;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Problem, kind, subject, what, next)
};

// Empty if nothing needs an operator. Neither what an operator has ordered, such as a ban, nor a full pool is
// a problem: caches grow until they are refused.
std::vector<Problem> find_problems(const Summary& summary);

}  // namespace tenure::control
