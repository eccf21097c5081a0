// Sends asks to holders' keepers, and waits for their answers.
#pragma once

#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

// Sends asks for any number of keys, whose answers nobody reads.
void tell(Lines& lines, Errand errand, Head holder, size_t device, std::span<Sought* const> keys);

class Asks : private Lines::Reader {
 public:
  Asks(Lines& lines, Errand errand);
  Asks(const Asks&) = delete;
  ~Asks() override;

  DeviceSet prompt() const { return prompt_; }  // as holders are told
  void send(Head holder, size_t device, std::span<Sought* const> keys);
  // Gives every key that was sent a finding, and shuns the holders that stayed silent.
  void finish(Switchboard& board);

 private:
  void post(uint64_t ticket, size_t device, const Bytes& letter, bool tries_another);
  void on_delivery(size_t device, const Delivery& delivery, ByteView bytes) override;
  void on_break(size_t device) override;

  Lines& lines_;
  const Errand errand_;
  const DeviceSet prompt_ = lines_.prompt();
  Answers answers_;
  std::map<uint64_t, size_t> unanswered_;  // by ticket, the device through which each went
};

}  // namespace tenure::cache
