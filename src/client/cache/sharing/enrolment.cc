#include "client/cache/sharing/enrolment.h"

#include "client/library/grant_reader.h"

namespace tenure::cache {
namespace {

constexpr Duration kPatience = 1s;

}  // namespace

std::vector<Era> Enrolment::step() {
  lines_.begin({kPatience, kPatience, [] { return false; }});
  Standing standing = lines_.standing();
  for (const Era era : standing.enrolled) settled_.insert(raw(era));
  for (const Era era : standing.refusing) {
    if (settled_.insert(raw(era)).second) refused_.insert(raw(era));
  }
  library::GrantReader::accept_only_in(lines_.worker(), settled_);
  return std::move(standing.awaited);
}

}  // namespace tenure::cache
