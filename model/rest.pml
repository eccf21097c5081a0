/* An agent that rests: away from its homes, where its host holds nothing, it beats only every REST ticks.
 * Run it with check.py. A tick is one beat and one poll. There are three parts.
 *
 * WATCH: one host, two homes and a far device. No block is left unwatched, a dead host is fenced everywhere within the usual
 *   timeout, and a host that is heard is never fenced, even if every ring is lost. Ordered fences and bans need no beat.
 * MAJORITY: a device whose hosts mostly rest still tells a failed network from a dead host.
 * RESTORE: a resting agent's old mark does not end a restored device's doubt.
 */
#define WATCH 0
#define MAJORITY 1
#define RESTORE 2
#ifndef PART
#define PART WATCH
#endif
#ifndef SILENCE
#define SILENCE 3
#endif
#ifndef REST
#define REST 6
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  rest_is_watched,        /* silence is counted at rest too, whatever the manager can see of other devices */
  rest_is_allowed_for,    /* a resting beat says how long the next may take, and the timeout begins after that */
  rests_only_if_empty,    /* an agent beats as usual where its host holds or is offered a block */
  holder_is_rung,         /* a manager rings a resting agent whose host has come to hold one */
  suspect_is_rung,        /* and one whose beat is late, since a stray beat may have hidden its rest */
  no_rest_at_home,        /* so that some device always knows soon of a death */
  needs_new_managers,     /* one of 0.4.0 makes no allowance */
  fence_is_followed,      /* a host that is fenced for silence is fenced where it rests too */
  only_after_a_fence,     /* and not merely because it is unheard, since its homes may have stalled */
  only_if_heard_nowhere,  /* and not if it has lost only one device */
  rival_allows_for_rest,  /* a second agent with the same head counts silence as a manager does */
  unheard_rest_abstains,  /* a resting host that has not beaten lately says nothing for the network */
  heard_rest_votes,       /* one that has does */
  rest_is_no_witness      /* only agents that were beating as usual can vouch for a memory */
};

bit P4_block_unwatched, P4_holder_rests, P4_fenced_late, P8_healthy_host_fenced, P1_old_memory_serves;
#define check(bad, name) name = (bad); assert(!name)
#define MOST (SILENCE + REST)
#define count_to(n, most) n = (n < most -> n + 1 : n)
#define count(n) count_to(n, MOST)
byte i;

#if PART == WATCH
#define FAR 2
bit live[3] = 1, rests[3], cut[3], stalled[3];
byte wait[3], quiet[3];
bit holds, rung, ring_lost, stray; /* on the far device */
bit dead, banned, old_manager, rival, given_up;
byte unheard, dead_for, gone_for, held_for, faults;

inline beat(d) {
  rests[d] = (d == FAR || !ON(no_rest_at_home)) && (d != FAR || !holds || !ON(rests_only_if_empty)) &&
             (!old_manager || !ON(needs_new_managers));
  wait[d] = (rests[d] -> REST : 1); quiet[d] = 0; unheard = 0; given_up = 0;
  if :: d == FAR -> rung = 0; ring_lost = 0; stray = 0 :: else fi
}
inline fence(d) { live[d] = 0; rests[d] = 0; wait[d] = 0; quiet[d] = 0; if :: d == FAR -> holds = 0; held_for = 0 :: else fi }
inline fence_for_silence(d) {
  printf("  device %d fences it for silence\n", d);
  /* A host that no home hears, and that one of them has fenced, is as good as dead. Nothing makes up for a stray beat and a lost ring together. */
  check(!dead && !cut[d] && !(d == FAR && stray && ring_lost) &&
        !((cut[0] || stalled[0]) && (cut[1] || stalled[1]) && (cut[0] || cut[1])), P8_healthy_host_fenced);
  fence(d);
  given_up = given_up || unheard >= SILENCE || !ON(only_if_heard_nowhere)
}
#define allows (ON(rest_is_allowed_for) && !old_manager && (!rival || ON(rival_allows_for_rest)))
#define overdue(d) (quiet[d] >= SILENCE + (rests[d] && allows -> REST : 0) && (!rests[d] || ON(rest_is_watched)))
#define follows(d) (rests[d] && quiet[d] >= SILENCE && ON(fence_is_followed) && (ON(only_after_a_fence) -> given_up : unheard >= SILENCE))

inline tick() {
  count_to(unheard, SILENCE);
  for (i : 0 .. FAR) {
    if :: wait[i] > 0 -> wait[i]-- :: else fi;
    if :: live[i] && !stalled[i] -> count(quiet[i]) :: else fi;
    if
    :: !dead && !cut[i] && !stalled[i] && (wait[i] == 0 || (i == FAR && rung)) && !banned -> live[i] = 1; beat(i)
    :: else
    fi
  }
  for (i : 0 .. FAR) {
    if :: live[i] && !stalled[i] && (overdue(i) || follows(i)) -> fence_for_silence(i) :: else fi
  }
  rung = (rests[FAR] -> holds && ON(holder_is_rung) : quiet[FAR] > 0 && ON(suspect_is_rung));
  if :: dead -> count_to(dead_for, SILENCE) :: else fi;
  if :: dead || cut[FAR] -> count(gone_for) :: else fi;
  if :: holds -> count_to(held_for, 2) :: else fi;
  check(holds && gone_for >= MOST, P4_block_unwatched);
  check(held_for >= 2 && rests[FAR] && !dead && !cut[FAR] && !ring_lost, P4_holder_rests);
  check(dead_for >= SILENCE && live[FAR] && watched_at_death && !stalled[0], P4_fenced_late)
}

active proctype World() {
  bit watched_at_death;
  if :: old_manager = 1 :: rival = 1 :: skip fi;
end: do
  :: d_step { printf("a tick\n"); tick() }
  :: d_step { live[FAR] && !holds -> printf("it claims or is offered a far block\n"); holds = 1 }
  :: d_step { holds -> printf("the block is freed\n"); holds = 0; held_for = 0 }
  :: d_step { old_manager -> printf("the last old manager is upgraded\n"); old_manager = 0 }
  :: d_step { printf("an operator fences it\n"); fence(0); fence(1); fence(FAR) }
  :: d_step { printf("a ban is made or lifted\n"); banned = !banned; fence(0); fence(1); fence(FAR) }
  :: d_step { rests[FAR] && !dead && !cut[FAR] && faults < FAULTS -> faults++; printf("FAULT a stray beat lands\n"); stray = 1; rests[FAR] = 0; quiet[FAR] = 0 }
  :: d_step { rung && faults < FAULTS -> faults++; printf("FAULT the ring is lost\n"); rung = 0; ring_lost = 1 }
  :: d_step { !dead && faults < FAULTS -> faults++; printf("FAULT the agent dies\n"); dead = 1; watched_at_death = live[0] && !cut[0] }
  :: d_step { !cut[0] && faults < FAULTS -> faults++; printf("FAULT it loses home 0\n"); cut[0] = 1 }
  :: d_step { !cut[1] && faults < FAULTS -> faults++; printf("FAULT it loses home 1\n"); cut[1] = 1 }
  :: d_step { !cut[FAR] && faults < FAULTS -> faults++; printf("FAULT it loses the far device\n"); cut[FAR] = 1 }
  :: d_step { !stalled[0] && faults < FAULTS -> faults++; printf("FAULT home 0 stalls\n"); stalled[0] = 1 }
  :: d_step { !stalled[1] && faults < FAULTS -> faults++; printf("FAULT home 1 stalls\n"); stalled[1] = 1 }
  od
}

#elif PART == MAJORITY
/* Host 0 beats as usual, and the others rest. Their turns are spread evenly. */
#define HOSTS (REST + 1)
byte quiet[HOSTS], turn, suspects, voters;
bit dead, outage, fenced;

inline tick() {
  turn = turn % REST + 1; suspects = 0; voters = 0;
  for (i : 0 .. HOSTS - 1) {
    if :: !outage && (i == 0 -> !dead : i == turn) -> quiet[i] = 0 :: else -> count(quiet[i]) fi;
    if
    :: quiet[i] > (i == 0 -> 0 : REST) -> suspects++; voters++
    :: else -> voters = voters + (i == 0 || (quiet[i] < SILENCE - 1 -> ON(heard_rest_votes) : !ON(unheard_rest_abstains)))
    fi
  }
  fenced = quiet[0] >= SILENCE && 2 * suspects <= voters;
  check(fenced && !dead, P8_healthy_host_fenced);
  check(!fenced && !outage && quiet[0] >= SILENCE, P4_fenced_late)
}

active proctype World() {
end: do
  :: d_step { !fenced -> printf("a tick\n"); tick() }
  :: d_step { !dead -> printf("FAULT host 0 dies\n"); dead = 1 }
  :: d_step { !outage -> printf("FAULT the network fails\n"); outage = 1 }
  od
}

#else
/* Agent 0 beats as usual, and two rest. `later` is whether an agent has a mark from after the copy. */
bit witness[3], later[3], shown[3], copied, restored, found_out;

inline present(a) {
  printf("agent %d shows its mark\n", a);
  shown[a] = witness[a]; found_out = found_out || later[a];
  check(!found_out && 2 * (shown[0] + shown[1] + shown[2]) > witness[0] + witness[1] + witness[2], P1_old_memory_serves)
}
inline rest(a) {
  printf("agent %d beats at rest\n", a);
  if :: copied -> later[a] = 1 :: else -> witness[a] = !ON(rest_is_no_witness) fi
}

active proctype World() {
end: do
  :: d_step { !restored -> rest(1) }
  :: d_step { !restored -> rest(2) }
  :: d_step { !copied -> printf("the memory is copied\n"); copied = 1; witness[0] = 1 }
  :: d_step { copied && !restored -> printf("FAULT a tick later, the copy is put back\n"); later[0] = 1; restored = 1 }
  :: d_step { restored -> present(0) }
  :: d_step { restored -> present(1) }
  :: d_step { restored -> present(2) }
  od
}
#endif
