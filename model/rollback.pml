/* A device whose memory and disk are put back to an older state: one block, its holder and a rival. Run it with check.py.
 *
 * The holder's agent gets a milestone with each beat, and shows its latest whenever it connects. Here it has had a milestone since
 * the copy was made, and is back within the device's wait. witness.pml has the other cases.
 * What must hold: the block is not granted twice, and a device that was not rolled back never loses its memory.
 */
#ifndef MILESTONES
#define MILESTONES 4        /* the clock's last reading */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  milestone_is_signed,      /* no host can make up a milestone */
  milestone_names_device,   /* a milestone of an earlier identity counts for nothing */
  stored_before_sent,  /* the device stores a milestone before it sends it */
  pauses_are_kept,     /* it remembers when it was not running, since its clock soon passes the milestones that it has lost */
  start_waits,         /* after a start it grants nothing until a milestone has been shown */
  only_beats_end_wait, /* ... by an agent, since another peer's milestone is as old as its connection */
  behind_becomes_new   /* a device that is behind a milestone becomes a new, empty one */
};

typedef Memory {
  byte id, last_given;
  byte paused;         /* a bit for each time at which it gave no milestone because it was not running */
  bit taken
};
Memory now, copy;
byte clock, unstored;
bit has_copy, rolled_back, waits;

/* The holder's host. Its claim is tied to the device's identity, and is fenced with it. */
byte milestone, milestone_id, claim_id;
bit connected, last_given_since_copy;

bit P1_granted_twice, P10_memory_lost;
#define check(bad, name) name = (bad); assert(!name)
byte t;                /* scratch: 0 between steps */

inline start() {
  for (t : now.last_given + 1 .. clock) { now.paused = now.paused | (ON(pauses_are_kept) << t) }; t = 0;
  waits = ON(start_waits); connected = 0; unstored = 0
}
inline judge(whose, at) {
  if
  :: (whose == now.id || !ON(milestone_names_device)) && (at > now.last_given || (now.paused >> at) & 1) ->
     printf("  the device is behind milestone %d\n", at); check(!rolled_back, P10_memory_lost);
     if
     :: ON(behind_becomes_new) -> now.id++; now.last_given = 0; now.paused = 0; now.taken = 0; rolled_back = 0; start(); waits = 0
     :: else
     fi
  :: else
  fi
}

active proctype World() {
  now.id = 1;
end: do
  :: d_step { !connected -> printf("the agent connects, and shows milestone %d\n", milestone);
       judge(milestone_id, milestone); if :: milestone_id == now.id -> waits = 0 :: else fi; connected = 1 }
  :: d_step { connected && clock < MILESTONES -> clock++; printf("a beat is answered with milestone %d\n", clock);
       if :: ON(stored_before_sent) -> now.last_given = clock :: else -> unstored = clock fi;
       milestone = clock; milestone_id = now.id; last_given_since_copy = has_copy }
  :: d_step { unstored -> now.last_given = unstored; unstored = 0 }
  :: d_step { connected -> printf("FAULT the agent's link breaks\n"); connected = 0 }
  :: d_step { clock < MILESTONES -> clock++; printf("another peer connects, and gets milestone %d\n", clock); now.last_given = clock; unstored = 0 }
  :: d_step { waits && !ON(only_beats_end_wait) -> printf("a worker shows an old milestone\n"); waits = 0 }
  :: d_step { !ON(milestone_is_signed) -> printf("a host makes up a milestone\n"); judge(now.id, MILESTONES) }

  :: d_step { !waits && !now.taken && claim_id != now.id -> printf("the holder claims the block\n"); now.taken = 1; claim_id = now.id }
  :: d_step { !waits && !now.taken -> printf("the rival claims and releases it\n"); check(claim_id == now.id, P1_granted_twice) }

  :: d_step { printf("FAULT the device is killed and restarted\n"); start() }
  :: d_step { !has_copy -> printf("its memory and disk are copied\n"); has_copy = 1;
       copy.id = now.id; copy.last_given = now.last_given; copy.paused = now.paused; copy.taken = now.taken }
  :: d_step { last_given_since_copy && copy.id == now.id -> printf("FAULT the copy is put back\n"); rolled_back = 1;
       now.last_given = copy.last_given; now.paused = copy.paused; now.taken = copy.taken; start() }
  od
}
