// Works out a keeper's answer to one ask. It reads the index as any user does.
#pragma once

#include <functional>

#include "client/cache/sharing/loans.h"
#include "client/cache/sharing/notes.h"

namespace tenure::cache {

struct DraftLetter {
  size_t device = 0;
  std::vector<AnswerPart> parts;
  std::vector<Range> ranges;
  uint64_t bytes = 0;  // of both
  bool is_for_small = false;
};

struct DraftAnswer {
  std::vector<DraftLetter> letters;  // none if the ask makes no sense
  std::vector<EntryId> lent;         // until all of them have ended
};

// A run's device and its place there. Nothing if that is out of the keeper's reach.
using PlaceOf = std::function<std::optional<std::pair<size_t, Range>>(const PermitRun&)>;

// `note` has come through the device `via`.
DraftAnswer write_answer(const Index& index, Loans& loans, const PlaceOf& place_of, size_t via,
                         ByteView note);

}  // namespace tenure::cache
