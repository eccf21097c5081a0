// What a device has told a slot's latest worker. It lies in a file that outlives the worker, so that the
// agent can show it to a device that may have been restored. model/late.pml checks the rules.
#pragma once

#include <atomic>

#include "core/protocol/greeting.h"
#include "core/protocol/records.h"

namespace tenure {

// One thread writes it while another process reads, and either may die at any step.
struct Testimony {
  struct Channel {
    DeviceTime token{};    // of its latest link
    uint64_t answers = 0;  // as in Greeting
  };

  // A worker that has lost its slot must not write over its successor's.
  bool is_of(const Identity& worker) const {
    return get(device) == worker.device && get(incarnation) == worker.incarnation &&
           get(tenancy).number() == worker.epoch;
  }
  // `read` goes the other way, so it never pairs a tenancy with what an earlier one was told.
  void begin(const Identity& worker) {
    if (is_of(worker)) return;
    for (const Purpose purpose : {Purpose::kClaims, Purpose::kBulk}) note(purpose, {});
    for (uint32_t& answers : stripes) put(answers, 0);
    put(slot, raw(worker.slot));
    put(tenancy, {worker.epoch, Standing::kLive});
    put(incarnation, worker.incarnation);
    put(device, worker.device);
  }
  void note(Purpose purpose, const Channel& heard) {
    put(channels[raw(purpose)].token, heard.token);
    put(channels[raw(purpose)].answers, heard.answers);
  }
  void note_stripe(size_t stripe, uint32_t answers) { put(stripes[stripe - 1], answers); }
  void note_fence() { put(tenancy, {get(tenancy).number(), Standing::kFenced}); }

  // The agent notes the device's start before it reads, and the worker looks at that after it notes an
  // answer. So either the device is shown the answer, or the worker knows that it came from an earlier
  // server.
  void note_start(DeviceTime start) {
    std::atomic_ref(shown_to).exchange(static_cast<uint32_t>(start.time_since_epoch().count()));
  }
  uint32_t latest_start() { return std::atomic_ref(shown_to).fetch_add(0); }

  Testimony read() const {
    const auto of = [](const Channel& channel) { return Channel{get(channel.token), get(channel.answers)}; };
    Testimony copy{
        get(device), get(incarnation), get(tenancy), get(slot), 0, {of(channels[0]), of(channels[1])}};
    for (size_t index = 0; index < kMaxStripes; ++index) copy.stripes[index] = get(stripes[index]);
    return copy;
  }

  DeviceId device{};
  Incarnation incarnation{};
  Tenancy<Epoch> tenancy;  // fenced, once the worker has been told so
  uint32_t slot = 0;
  uint32_t shown_to = 0;                        // 0 on the wire
  std::array<Channel, 2> channels{};            // for claims, and for bulk
  std::array<uint32_t, kMaxStripes> stripes{};  // their answers

 private:
  template <typename T>
  static T get(const T& field) {
    return std::atomic_ref(const_cast<T&>(field)).load(std::memory_order_acquire);
  }
  template <typename T>
  static void put(T& field, std::type_identity_t<T> value) {
    std::atomic_ref(field).store(value, std::memory_order_release);
  }
};

// A slot's file, by DeviceIndex.
using Testimonies = std::array<Testimony, 64>;

static_assert(sizeof(Testimonies) == 5120 && kMaxDevices <= Testimonies().size());

}  // namespace tenure
