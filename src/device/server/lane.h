// A set of connections that one thread at a time serves, in rounds.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <deque>
#include <list>

#include "core/base/mutex.h"
#include "core/net/cuts.h"
#include "core/net/spinner.h"
#include "device/server/connection.h"
#include "device/server/line.h"
#include "device/server/roster.h"

namespace tenure::server {

// How often a connection or a handshake that is cut off looks at its switch.
inline constexpr Duration kCutInterval = 2ms;

// A connection that has been admitted, and is yet to be told so. Its lane does that, so that nothing a client
// sends can lie where no lane would see it.
struct Arrival {
  std::unique_ptr<net::Pipe> pipe;
  device::Session session;
  Bytes verdict;
  Fd ring_memory;
  std::unique_ptr<Roster::Entry> place;
  bool is_stripe = false;
};

// What the calling thread's latest turn cost. If it lost its core meanwhile, that was not the client's doing,
// and to charge it would shut the account out until every other had been served for as long.
Duration cost_of_turn(Instant began, Instant ended);

class Lane {
 public:
  struct Turn {
    Duration worked{};
    Duration earned{};                   // how much polling its traffic is worth
    Instant next_work = Instant::max();  // when it has work with nothing more from its clients
  };

  // `cuts` may be null.
  Lane(device::Lane index, Purpose purpose, BufferBudget& buffers, const net::Cuts* cuts,
       decltype(&cost_of_turn) cost = cost_of_turn);
  ~Lane() { stop(); }

  // The lanes that bulk connections move between, so that no small access waits behind another's large one.
  struct Kin {
    std::vector<Lane*> small;
    std::vector<Lane*> transfers;
  };

  // `kin` is null unless this lane is among them, and there are both kinds.
  void start(Backend& backend, const Kin* kin);
  // Closes every connection.
  void stop();

  // Looks for news without waiting, and serves one short round if there is work.
  Turn serve();
  // Makes descriptor() readable for any news, and returns when the lane needs serving without any.
  Instant doze();
  // Call after a doze, with whether descriptor() was found readable.
  void rouse(bool readable);
  int descriptor() const { return poller_.descriptor(); }

  // These are safe from any thread.
  void adopt(Arrival arrival);
  void ring(std::optional<Head> head);
  void tell(std::optional<Head> head);
  void recall_loans();
  void begin_sweeping();
  Purpose purpose() const { return purpose_; }
  size_t connections() const { return connections_; }
  size_t unread_arrivals();
  const Tally& tally() const { return tally_; }

 private:
  struct Client;
  // Connections that stream have one, and all others another. The two get equal time, as in a worker, so no
  // number of single pieces can starve a long transfer.
  struct Queue {
    Line<Client> line;
    FairQueue::Share share{};
  };
  enum class State : uint8_t { kIdle, kWaiting, kTimed };  // in no list, in a line or being served, in timed_

  struct Client {
    Client(Arrival& arrival, Lane& lane)
        : home(&lane),
          connection(std::move(arrival.pipe), arrival.session, lane.buffers_,
                     [this] { home.load()->loan_granted(); }),
          on_roster(std::move(arrival.place)) {}

    std::atomic<Lane*> home;
    Queue* queue = nullptr;
    Line<Client>::Party* party = nullptr;  // in that queue
    State state = State::kIdle;
    Instant since{};  // the earliest that the work for which it waits can have come
    Connection connection;
    const std::unique_ptr<Roster::Entry> on_roster;
    std::list<Client>::iterator place;
    std::optional<net::Poller::Entry> entry;  // none while it is cut off
    bool polled = false;                      // in polled_
    bool untold = false;                      // in untold_
    uint64_t progress_seen = 0;
    Instant counted_until{};  // among a transfer lane's movers
    Instant last_moved{};
    Duration usual_gap{};  // between the times that its bytes move
    bool moved = false;    // since the last tidy()
  };

  // From other threads.
  struct Mail {
    std::vector<Arrival> arrivals;
    std::list<Client> moved_here;
    std::bitset<kMaxHeads> agents_rung;
    std::bitset<kMaxHeads> workers_told;
    bool managers_rung = false;
    bool managers_told = false;
    bool loans_granted = false;
    bool loans_recalled = false;
    bool sweep_overdue = false;
  };

  void post(absl::FunctionRef<void(Mail&)> write);
  void loan_granted();
  void poll(Instant now);
  void look(Instant now);
  void stop_polling(Client& client);
  void tidy();
  void open_mail();
  void ring_clients(const Mail& mail);
  void tell_one();
  void watch(Client& client);
  void activate(Client& client);
  bool is_cut(Client& client);
  void serve_round(Instant now);
  void serve_beats_first(Instant now);
  void execute(Client& client, Instant now);
  void send_due_replies(Instant now);
  void settle(Client& client, Instant now);
  Duration note_traffic(Client& client, Instant now);
  Lane* better_lane(Client& client, Instant now);
  void hand_over(Client& client, Lane& to, Instant now);
  unsigned load(Instant now) const;
  void set_load(unsigned movers, Instant now);

  const device::Lane index_;
  const Purpose purpose_;
  BufferBudget& buffers_;
  const net::Cuts* const cuts_;
  const decltype(&cost_of_turn) cost_;
  Backend* backend_ = nullptr;
  const Kin* kin_ = nullptr;
  bool runs_transfers_ = true;

  net::Poller poller_;
  std::list<Client> clients_;
  std::vector<std::pair<Instant, Client*>> timed_;  // with when each has work of its own
  std::vector<Client*> polled_;                     // rings that it looks at, in place of being rung
  bool sweeps_ = false;                             // a step before each round
  std::deque<Client*> untold_;                      // may have news
  Instant tell_by_{};
  Queue singles_;
  Queue streams_;
  FairQueue queues_;
  unsigned queued_ = 0;                // clients in both
  Instant next_due_ = Instant::max();  // no later than any in timed_
  Duration earned_{};                  // in this round
  Instant polled_at_{};                // whatever it finds next has come since
  Instant sockets_busy_until_{};
  Instant sockets_seen_{};
  Instant next_tidy_{};
  Tally tally_;
  unsigned movers_ = 0;  // clients that it has served in this spell
  Instant spell_ends_{};

  Mutex mutex_;
  Mail mail_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_mail_ = false;
  std::atomic<size_t> connections_ = 0;
  std::atomic<unsigned> load_ = 0;  // its movers, as other lanes see them
  std::atomic<Instant> load_until_{};
  std::atomic<unsigned> waiting_ = 0;  // for a turn
};

}  // namespace tenure::server
