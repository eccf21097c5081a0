/* A device that is put back to an older state while no agent can show it: one block, its holder's two channels.
 * Run it with check.py.
 *
 * rollback.pml has the agents' milestones. Here only the holder is left, with its counts of answers and a milestone from each connection.
 * What must hold: a holder is never served from a memory that has lost what it was told, and is never fenced without a restore.
 */
#ifndef CALLS
#define CALLS 4
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  answers_are_shown,    /* a worker that has had more answers than the device has given is fenced */
  both_channels_shown,  /* each channel shows the other's answers too, since a read relies on a claim */
  later_milestone_shown,     /* and the later of their milestones, since a new link sets its count back */
  answers_not_requests, /* it counts what it heard, since a request may never have arrived */
  counted_after_effect, /* a copy never has a count without its effect */
  count_set_to_shown    /* answers that were lost on the way do not make up for those that a restore loses */
};

#define CLAIMS 0
#define BULK 1
typedef Memory {
  byte given[2], last_given;
  bit owned, fenced;    /* by the holder; the holder */
  byte data
};
Memory now, copy;
bit has_copy, restored;

byte heard[2], milestone[2], clock, calls;
bit open[2];
byte running;           /* one more than the channel whose request the device has begun */
bit holds;              /* as the holder was told */
byte written;           /* likewise */

bit P2_served_from_lost_past, P10_fenced_without_cause;
#define check(bad, name) name = (bad); assert(!name)

inline assign(to, from) {
  to.given[0] = from.given[0]; to.given[1] = from.given[1]; to.last_given = from.last_given;
  to.owned = from.owned; to.fenced = from.fenced; to.data = from.data
}
inline break_links() { open[0] = 0; open[1] = 0; running = 0 }
inline connect(c) {
  printf("channel %d connects\n", c);
  if
  :: ON(answers_are_shown) && (heard[c] > now.given[c] || (ON(both_channels_shown) && heard[1 - c] > now.given[1 - c])) ||
     milestone[c] > now.last_given || (ON(later_milestone_shown) && milestone[1 - c] > now.last_given) ->
     printf("  and is fenced\n"); now.fenced = 1; check(!restored, P10_fenced_without_cause)
  :: else -> open[c] = 1; clock++; now.last_given = clock; milestone[c] = clock;
     if :: ON(count_set_to_shown) -> now.given[c] = heard[c] :: else fi
  fi
}
inline begin(c) {
  calls++; running = c + 1;
  heard[c] = heard[c] + !ON(answers_not_requests);
  now.given[c] = now.given[c] + !ON(counted_after_effect)
}
/* A claim or its release, or else a write that reads first. */
inline finish(c) {
  check(holds != now.owned || (holds && now.data < written), P2_served_from_lost_past);
  if :: c == CLAIMS -> now.owned = !holds; now.data = 0 :: else -> now.data = calls fi;
  now.given[c] = now.given[c] + ON(counted_after_effect); running = 0
}
inline hear(c) {
  heard[c] = heard[c] + ON(answers_not_requests);
  holds = now.owned; written = now.data
}

active proctype World() {
end: do
  :: d_step { !now.fenced && !open[0] && clock < CALLS -> connect(0) }
  :: d_step { !now.fenced && !open[1] && clock < CALLS -> connect(1) }
  :: d_step { !now.fenced && open[CLAIMS] && !running && calls < CALLS -> printf("it claims or releases\n"); begin(CLAIMS) }
  :: d_step { !now.fenced && open[BULK] && !running && calls < CALLS && holds -> printf("it reads and writes\n"); begin(BULK) }
  :: d_step { running == 1 -> finish(0); hear(0); printf("  and is answered\n") }
  :: d_step { running == 2 -> finish(1); hear(1); printf("  and is answered\n") }
  :: d_step { running == 2 -> finish(1); open[1] = 0; printf("FAULT the answer is lost\n") }
  :: d_step { printf("FAULT the device is killed and restarted\n"); break_links() }
  :: d_step { !has_copy -> printf("its memory and disk are copied\n"); has_copy = 1; assign(copy, now) }
  :: d_step { has_copy && !now.fenced -> printf("FAULT the copy is put back\n"); restored = 1; assign(now, copy); break_links() }
  od
}
