// For tests and the fuzzer: a worker's connection for letters.
#pragma once

#include "device/memory/letter_box.h"
#include "device/memory/testing.h"

namespace tenure::device {

struct Correspondent : Client {
  struct Part {
    Delivery label;
    std::string bytes;
  };

  Correspondent(Rig& rig, const Client& worker)
      : Client(rig.connect(Credential{worker.identity()}.for_purpose(Purpose::kLetters).identity)),
        box(std::make_unique<LetterBox>(session, [] {})) {}

  Status listen(uint16_t number = 0) const { return command(Op::kListen, BoxNumber{number}); }

  Status post(BoxAddress to, std::string_view note, const std::vector<Range>& ranges = {},
              uint64_t number = 1) const {
    Bytes payload = copy_of(bytes_of(Letter{number, number, to, static_cast<uint32_t>(note.size())}));
    append(payload, bytes_of_all(note));
    append(payload, bytes_of_all(ranges));
    return send(Op::kLetter, payload).status();
  }

  std::optional<Part> take() const {
    while (box->has_news()) {
      Reply reply;
      box->deliver(lane, reply, now);
      if (reply.committed == 0) continue;
      return Part{read_as<Delivery>(reply.payload()), reply.text().substr(sizeof(Delivery))};
    }
    return std::nullopt;
  }

  std::unique_ptr<LetterBox> box;
};

}  // namespace tenure::device
