// The inside of a simulated program: a real process whose threads run one at a time, on a virtual clock.
// The C library's calls that wait, tell the time or draw chance lead here: see libc_*.cc.
//
// A thread gives way only when it waits, or at a *point*: as it reads the clock, takes a lock or sends, and
// at each branch of the index's code.
#pragma once

#include <pthread.h>

#include <climits>

#include "turn.h"

namespace tenure::sim::guest {

// Makes this process a guest, and waits for its first turn. REQUIRES: it has no other thread.
void begin();
// Whether the calling thread is a guest's, and not in the middle of one of the calls below, which need that.
bool is_inside();
const Setup& setup();
Chance& chance();

Time now();
// Takes a little time, so that a thread that spins comes to an end.
void pass_point(Duration takes = 200ns);

// Returns whether `wake` ended the wait, rather than `until`.
bool wait_on(const void* key, Time until = Time::max());
int wake(const void* key, int most = INT_MAX);
// Waits until `ready` holds, which any thread may ask once descriptors may have changed.
bool wait_for_descriptors(const std::function<bool()>& ready, Time until);
void stir();  // this process's own may have
void stir(Report::Peer peer);
void note_room(int socket, bool lacks_it);
// Writes to that eventfd then. Time::max() cancels it.
void set_timer(int fd, Time when);

using CreateThread = int (*)(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
int start_thread(CreateThread create, pthread_t* id, const pthread_attr_t* attributes, void* (*body)(void*),
                 void* argument);
void await_end(pthread_t id);

// Mail from and to the simulator.
Bytes receive_mail();
void send_mail(ByteView mail);

}  // namespace tenure::sim::guest
