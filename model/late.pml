/* A restored device that serves on, and hears of its lost past only later. Run it with check.py.
 *
 * This goes on from rollback.pml, which has how a lost milestone is told, and witness.pml, which has how lost answers are.
 * One block, and two hosts with two workers and one, which claim, write, give, accept and release it. Workers die or sleep, agents restart,
 * and managers offer, fence and sweep. With OLD, host 0 is of 0.4.0: it has one worker, and its agent shows no testimony.
 * What must hold: no host is served from a memory that has lost what any of its workers was told, be it a fence. A restore costs
 * no claim that was made after it, but for an OLD host's own. Nothing is lost without a restore.
 */
#ifndef CALLS
#define CALLS 3
#endif
#ifndef OLD
#define OLD 0
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  counts_outlive,       /* a worker's counts stay in its slot's file when it dies */
  fence_is_noted,       /* and so does that it was told of a fence */
  hosts_await_agent,    /* after a start, a host's workers wait until its agent has shown those files */
  slots_await_agent,    /* and no slot is opened, since its next worker overwrites the file */
  fenced_slots_count,   /* a slot that was fenced after the restore still testifies */
  late_milestone_spares,     /* once a worker has been let in, a lost milestone ends only its host's incarnation */
  late_milestone_fences_once /* and not one that began after the restore */
};

#define HOST(w) ((w) / 2)
#define LAST 2            /* incarnation */
typedef Memory {
  byte owner;             /* one more than the host that holds the block, or has it on offer */
  bit offered;
  byte data;
  byte incarnation[2], given[3];
  bit slot_fenced[3], fenced_since[2]
};
Memory now, copy;
bit has_copy, restored, served_since, awaited[2];

/* What each host's programs were told, in the incarnation that they use. */
byte uses[2], written[2];
bit holds[2], holds_since[2], told_fenced[2];
byte heard[3], filed[3], calls;
bit filed_fence[3], dead[3];
bit milestone[5];              /* of workers, and then agents: it was given after the copy was made, and before the restore */
byte milestone_names[3];       /* the incarnation that a worker shows it for */

bit P1_fenced_is_served, P2_served_from_lost_past, P2_later_claim_lost, P10_lost_without_cause;
#define check(bad, name) name = (bad); assert(!name)
byte i, j;                /* scratch: 0 between steps */

#define LIVE(h) (uses[h] == now.incarnation[h])
#define IS_NEW(h) (!OLD || h == 1)
#define RUNS(w) (!dead[w] && (!OLD || w != 1))
#define MAY_CALL(w) (RUNS(w) && LIVE(HOST(w)) && !awaited[HOST(w)] && !filed_fence[w] && !(restored && milestone[w]) && calls < CALLS)
#define LOST(w) ((filed[w] > now.given[w] && (ON(fenced_slots_count) || !now.slot_fenced[w])) || (ON(fence_is_noted) && filed_fence[w]))

inline assign(to, from) {
  to.owner = from.owner; to.offered = from.offered; to.data = from.data;
  to.incarnation[0] = from.incarnation[0]; to.incarnation[1] = from.incarnation[1];
  for (i : 0 .. 2) { to.given[i] = from.given[i]; to.slot_fenced[i] = from.slot_fenced[i] }; i = 0
}
inline start() { awaited[0] = ON(hosts_await_agent) && !OLD; awaited[1] = ON(hosts_await_agent) }
/* With its sweep. The next incarnation's agent shows the files before it opens a slot. */
inline fence(h) {
  now.incarnation[h]++; now.fenced_since[h] = restored; awaited[h] = IS_NEW(h);
  for (j : 2 * h .. 1 + h) { now.given[j] = 0; now.slot_fenced[j] = dead[j] }; j = 0;
  if :: now.owner == h + 1 -> now.owner = 0; now.offered = 0; now.data = 0 :: else fi
}
inline found_out(h) {
  printf("  host %d is fenced\n", h); check(!restored, P10_lost_without_cause);
  check(IS_NEW(h) && LIVE(h) && holds_since[h], P2_later_claim_lost); fence(h)
}
inline judge(h, names_it) {
  if
  :: !served_since || !ON(late_milestone_spares) -> printf("  the device is wiped\n"); found_out(0); found_out(1);
     for (i : 0 .. 4) { milestone[i] = 0 }; i = 0
  :: else -> if :: names_it -> found_out(h) :: else fi
  fi
}
inline tell(h, has) { holds[h] = has; holds_since[h] = has && restored; written[h] = now.data }
/* A worker shows its own count, and is then served. */
inline call(w, h, lets_go) {
  if
  :: heard[w] > now.given[w] -> found_out(h)
  :: else -> calls++; served_since = restored;
     check(told_fenced[h], P1_fenced_is_served);
     check(holds[h] != (now.owner == h + 1 && !now.offered) || (holds[h] && now.data != written[h]), P2_served_from_lost_past);
     if
     :: holds[h] && lets_go == 0 -> printf("worker %d writes\n", w); now.data = calls; written[h] = calls
     :: holds[h] && lets_go == 1 -> printf("worker %d releases\n", w); now.owner = 0; now.data = 0; tell(h, 0)
     :: holds[h] && lets_go == 2 -> printf("worker %d gives\n", w); now.owner = 2 - h; now.offered = 1; tell(h, 0)
     :: !holds[h] && (now.owner == 0 || now.owner == h + 1) -> printf("worker %d claims or accepts\n", w);
        now.owner = h + 1; now.offered = 0; tell(h, 1)
     :: else
     fi;
     now.given[w]++; heard[w] = now.given[w]; filed[w] = heard[w]
  fi
}
inline worker(w, h) {
  if
  :: d_step { MAY_CALL(w) -> call(w, h, 0) }
  :: d_step { MAY_CALL(w) && holds[h] -> call(w, h, 1) }
  :: d_step { MAY_CALL(w) && holds[h] -> call(w, h, 2) }
  :: d_step { w == !OLD && RUNS(w) && !LIVE(h) && !filed_fence[w] -> printf("worker %d hears of its fence\n", w); told_fenced[h] = 1; filed_fence[w] = 1 }
  :: d_step { RUNS(w) && restored && milestone[w] -> printf("worker %d wakes, and shows a lost milestone\n", w);
       milestone[w] = 0; judge(h, milestone_names[w] == now.incarnation[h]); milestone_names[w] = 0 }
  fi
}
inline host(h) {
  if
  :: d_step { h == 0 && has_copy && !restored && !milestone[3 + h] -> printf("agent %d gets a milestone\n", h); milestone[3 + h] = 1 }
  :: d_step { milestone[3 + h] -> printf("agent %d restarts, or gets a newer milestone\n", h); milestone[3 + h] = 0 }
  :: d_step { printf("agent %d connects\n", h);
       if :: restored && milestone[3 + h] -> judge(h, !now.fenced_since[h] || !ON(late_milestone_fences_once)) :: else fi;
       if :: IS_NEW(h) && LIVE(h) && (LOST(2 * h) || LOST(1 + h)) -> found_out(h) :: else fi;
       awaited[h] = 0 }
  /* If the lost past had the same incarnation, the files or the workers' own counts end it again. */
  :: d_step { uses[h] < now.incarnation[h] && now.incarnation[h] <= LAST -> printf("host %d rejoins\n", h);
       uses[h] = now.incarnation[h]; holds[h] = 0; holds_since[h] = 0; written[h] = 0; told_fenced[h] = 0;
       for (j : 2 * h .. 1 + h) { heard[j] = 0; filed[j] = 0; filed_fence[j] = 0 }; j = 0 }
  :: d_step { h == 0 && now.incarnation[h] == 0 -> printf("a manager fences host %d\n", h); fence(h) }
  :: d_step { h == 0 && now.owner == 0 && LIVE(h) -> printf("a manager offers the block to host %d\n", h); now.owner = h + 1; now.offered = 1 }
  fi
}

active proctype World() {
end: do
  :: worker(0, 0)
  :: worker(1, 0)
  :: worker(2, 1)
  :: host(0)
  :: host(1)
  /* A link's token is in the file, and shows as a lost answer does. */
  :: d_step { has_copy && !restored && !milestone[0] && MAY_CALL(0) -> printf("worker 0 connects, and gets a milestone\n");
       calls++; milestone[0] = 1; milestone_names[0] = uses[0]; now.given[0]++; heard[0] = now.given[0]; filed[0] = heard[0] }
  :: d_step { RUNS(1) -> printf("FAULT worker 1 dies\n"); dead[1] = 1; filed[1] = filed[1] * ON(counts_outlive) }
  :: d_step { dead[1] && !now.slot_fenced[1] && LIVE(0) -> printf("its slot is fenced\n"); now.slot_fenced[1] = 1 }
  /* The next epoch is one more thing that the device can lose. */
  :: d_step { now.slot_fenced[1] && LIVE(0) && !(awaited[0] && ON(slots_await_agent)) && calls < CALLS -> printf("its slot gets a new worker\n");
       calls++; dead[1] = 0; now.slot_fenced[1] = 0; now.given[1]++; heard[1] = now.given[1]; filed[1] = heard[1]; filed_fence[1] = 0 }

  :: d_step { printf("FAULT the device is killed and restarted\n"); start() }
  :: d_step { !has_copy -> printf("its memory and disk are copied\n"); has_copy = 1; assign(copy, now) }
  :: d_step { has_copy && !restored -> printf("FAULT the copy is put back\n"); restored = 1; assign(now, copy); start() }
  od
}
