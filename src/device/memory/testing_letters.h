// For tests and the fuzzer: a worker's connection for letters.
#pragma once

#include "device/memory/letter_box.h"
#include "device/memory/testing.h"

namespace tenure::device {

struct Correspondent : Client {
  struct Part {
    Delivery label;
    std::string note;
    std::string bytes;
    std::vector<Range> passed;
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
      const auto label = read_as<Delivery>(reply.payload());
      const std::string text = reply.text().substr(sizeof label);
      const size_t note_bytes = text.size() - label.enclosed;
      if (label.part != Delivery::Part::kPass)
        return Part{label, text.substr(0, note_bytes), text.substr(note_bytes)};
      return Part{
          label, text.substr(0, note_bytes), {}, read_all<Range>(reply.payload().last(label.enclosed))};
    }
    return std::nullopt;
  }

  std::unique_ptr<LetterBox> box;
};

}  // namespace tenure::device
