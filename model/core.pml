/* Claims, releases, stores, fences, slots and sweeps: one device, 2 heads, 2 blocks. Run it with check.py.
 *
 * Head 0 takes the fences and has one worker slot; head 1 is a steady rival. A fence or an attach can come at
 * any moment, which stands for every wrong suspicion and every zombie agent. A live sweeper is assumed.
 * An offer is here only as a word that races a fence; offers.pml has the rest.
 */
#ifndef OPS
#define OPS 2          /* calls: claim, release, repeated release, store, offer */
#endif
#ifndef FAULTS
#define FAULTS 2       /* fence, worker death, broken connection, manager death, device kill, lost sweep CAS */
#endif
#ifndef STORES
#define STORES 1
#endif
#ifndef WRAP
#define WRAP 0         /* 1: the generation has two values, so only the library's own rules protect a handle */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  cas_compares,        /* a claim compares the word */
  generation_rises,    /* every change raises the generation */
  reject_fenced,       /* a fenced caller's new requests are rejected */
  fence_drains,        /* a fence drains the incarnation's requests */
  fence_drains_offers, /* ... and the offers that name it */
  offer_to_live,       /* offers go only to a live incarnation */
  attach_fences,       /* Attach runs the whole barrier on its predecessor */
  attach_waits,        /* Attach waits until the device has counted no word with the low bits that it would reuse */
  slot_fence_drains,   /* a slot's fence drains too */
  slot_epoch,          /* a session names its epoch of the slot */
  open_needs_sweep,    /* OpenSlot is refused while the device counts a word of that slot */
  guard_incarnation,   /* the guard checks, at the CAS, that a swept word's incarnation is fenced */
  guard_slot,          /* ... or that its slot is */
  sweep_offered,       /* a sweep frees offered words too */
  sweep_until_none,    /* passes go on for as long as the device counts a stale word, whatever the sweep mark says */
  restart_recovers,    /* a restarted device completes half-done fences */
  store_atomic,        /* a store's check and effect are one step */
  resend,              /* an unanswered CAS is sent again */
  resend_looks,        /* ... and a claim that then misses has won if it sees its own word */
  reconnect_drains,    /* a new connection first cuts and drains the one that it replaces */
  one_cas_a_word,      /* a slot never claims a word that it holds or is changing */
  fenced_only_if_so,   /* the library gives up its claims for a new key only if the agent has fenced its slot */
  handle_dies_once     /* the library never sends a released handle, and a release waits for its stores */
};
#define GENS (!ON(generation_rises) -> 1 : (WRAP -> 2 : 16))
#define INCS 2         /* values of the incarnation field, so the third incarnation wraps */
/* Without WRAP the library is allowed to misuse handles, to show that the generation alone stops the harm. */
#define CAREFUL (WRAP && ON(handle_dies_once))

/* The table word. */
#define FREE 0
#define OFFERED 1
#define OWNED 2
#define STATE(w) ((w) & 3)
#define HEAD(w) (((w) >> 2) & 1)
#define INC(w) (((w) >> 3) & 1)
#define NEXT(w, st, h, i) ((st) | (h) << 2 | ((i) % INCS) << 3 | ((((w) >> 4) + 1) % GENS) << 4)
#define FREED(w) NEXT(w, FREE, 0, 0)
byte tab[2];

/* Head 0's record and its worker slot. */
#define LIVE 0
#define FENCING 1
#define FENCED 2
byte hinc = 1, hstate, swept, clear_through, sepoch, sstate;
bit slot_taken = 1, hdraining, sdraining;
#define FENCED_THROUGH (hstate == FENCED -> hinc : hinc - 1)
#define NAMES_FENCED(w) (STATE(w) != FREE && HEAD(w) == 0 && (INC(w) != hinc % INCS || hstate == FENCED))
#define STALE_COUNT (NAMES_FENCED(tab[0]) + NAMES_FENCED(tab[1]))
#define NAMES_SLOT(w) (STATE(w) == OWNED && HEAD(w) == 0 && INC(w) == hinc % INCS)
#define SLOT_COUNT (NAMES_SLOT(tab[0]) + NAMES_SLOT(tab[1]))

/* Lanes, one request each. 0, 1: head 0's workers (1 is a second thread of 0, or a successor). */
#define RIVAL 2
#define MANAGER 3
#define STORE 4        /* worker 0's data connection */
#define STRAY 5        /* a request on a connection that was given up and not drained */
#define IDLE 0
#define WIRE 1
#define ADMITTED 2
#define WON 3
#define LOST 4
#define SAW_OWN 5      /* a miss whose `seen` is the word that was asked for */
#define REJECTED 6
byte phase[6], inc[6], epoch[6], from[6], to[6];
bit blk[6];
#define IN_FLIGHT(c) (phase[c] == WIRE || phase[c] == ADMITTED)
#define IS_LIVE(c) (c == RIVAL || (inc[c] == hinc && hstate == LIVE && epoch[c] == sepoch && sstate == LIVE))
#define WORKERS_DRAINED \
  (phase[0] != ADMITTED && phase[1] != ADMITTED && phase[STORE] != ADMITTED && phase[STRAY] != ADMITTED)

/* What the hosts believe. */
#define WAITING 1
#define BROKEN 2
#define RESENT 3
#define DEAD 4
#define UNBORN 5
byte call[6];
byte held[6];          /* acknowledged and not yet released: [holder * 2 + block] */
byte released;         /* worker 0's last released handle */
bit released_blk, store_current;
byte ops = OPS, faults = FAULTS;
#define HOLDS(c, b) (held[(c) * 2 + (b)] != 0 && IS_LIVE(c))
#define HELD(b) (HOLDS(0, b) || HOLDS(1, b) || HOLDS(RIVAL, b))
#define TWINS (call[1] != UNBORN && inc[0] == inc[1] && epoch[0] == epoch[1])

/* The properties: each is asserted under its own name, so that pan prints it. */
bit P1_two_holders, P1_store_by_non_owner, P2_claim_taken_away, P3_gain_after_fence, P4_fenced_blocks_not_free, P5_leak;
#define check(bad, name) name = (bad); assert(!name)

inline write(b, w) {
  printf("  table[%d] = state %d head %d inc %d gen %d\n", b, STATE(w), HEAD(w), INC(w), w >> 4);
  if :: STATE(w) == FREE -> check(HELD(b), P2_claim_taken_away) :: else fi;
  check(NAMES_FENCED(w), P3_gain_after_fence);
  if :: phase[STORE] != IDLE && blk[STORE] == b -> store_current = 0 :: else fi;
  tab[b] = w
}
inline send(c, b, old, new) { phase[c] = (c == RIVAL -> ADMITTED : WIRE); blk[c] = b; from[c] = old; to[c] = new }
inline forget(c) { phase[c] = IDLE; blk[c] = 0; from[c] = 0; to[c] = 0 }
inline reply(c, result) {
  if
  :: c >= STORE -> forget(c); inc[c] = 0; epoch[c] = 0; store_current = store_current && c != STORE
  :: c < STORE && (call[c] == IDLE || call[c] == DEAD) -> forget(c)
  :: c < STORE && call[c] == BROKEN -> phase[c] = IDLE
  :: else -> phase[c] = result
  fi
}

#define CALLER_OK(c) (c == RIVAL || !ON(reject_fenced) || \
  (inc[c] == hinc && hstate == LIVE && sstate == LIVE && (!ON(slot_epoch) || epoch[c] == sepoch)))
#define OFFER_OK (!ON(offer_to_live) || (hstate == LIVE && INC(to[MANAGER]) == hinc % INCS))
#define CAS_WINS(c) (tab[blk[c]] == from[c] || (!ON(cas_compares) && STATE(to[c]) == OWNED))

/* A device thread: admits a request, and later runs it. */
proctype Device(byte c) {
end: do
  :: d_step { phase[c] == WIRE ->
       if
       :: (c == MANAGER -> OFFER_OK : CALLER_OK(c)) && (c != STORE || ON(store_atomic) || tab[blk[c]] == from[c]) ->
          printf("device admits lane %d\n", c); phase[c] = ADMITTED
       :: else -> printf("device rejects lane %d\n", c); reply(c, REJECTED)
       fi }
  :: d_step { phase[c] == ADMITTED -> printf("device runs lane %d\n", c);
       if
       :: c == STORE ->
          check((!ON(store_atomic) || tab[blk[c]] == from[c]) && !store_current, P1_store_by_non_owner);
          reply(c, WON)
       :: c != STORE && CAS_WINS(c) -> write(blk[c], to[c]); reply(c, WON)
       :: else -> reply(c, (tab[blk[c]] == to[c] -> SAW_OWN : LOST))
       fi }
  od
}

inline acknowledge(c, won) {
  if
  :: won && STATE(to[c]) == OWNED ->
     printf("lane %d: claim of %d acknowledged\n", c, blk[c]);
     check(IS_LIVE(c) && HELD(blk[c]), P1_two_holders);
     check(IS_LIVE(c) && tab[blk[c]] != to[c], P2_claim_taken_away);
     held[c * 2 + blk[c]] = to[c]
  :: else
  fi;
  call[c] = IDLE; forget(c)
}

#define CALLING(c) (call[c] == WAITING || call[c] == RESENT)
#define MAY_CALL(c) (ops && call[c] == IDLE && CALLER_OK(c))   /* a call sure to be rejected adds nothing */
#define BUSY_WITH(c, b) (ON(one_cas_a_word) && (held[(c) * 2 + b] || (call[c] != IDLE && blk[c] == b)))
#define CLAIM(b) d_step { MAY_CALL(c) && STATE(tab[b]) == FREE && !(c < RIVAL && TWINS && BUSY_WITH(1 - c, b)) -> \
  printf("lane %d claims %d\n", c, b); ops--; call[c] = WAITING; \
  send(c, b, tab[b], NEXT(tab[b], OWNED, (c == RIVAL), inc[c])) }
#define JOIN_AND_CLAIM(b) d_step { c == 1 && ops && call[1] == UNBORN && hstate == LIVE && sstate == LIVE && \
  STATE(tab[b]) == FREE && !(slot_taken && BUSY_WITH(0, b)) -> \
  printf("lane 1 joins (as a second thread: %d) and claims %d\n", slot_taken, b); \
  inc[1] = hinc; epoch[1] = sepoch; slot_taken = 1; ops--; call[1] = WAITING; \
  send(1, b, tab[b], NEXT(tab[b], OWNED, 0, hinc)) }
#define RELEASE(b) d_step { MAY_CALL(c) && held[c * 2 + b] && !(CAREFUL && c == 0 && phase[STORE] != IDLE) -> \
  printf("lane %d releases %d\n", c, b); ops--; call[c] = WAITING; \
  send(c, b, held[c * 2 + b], FREED(held[c * 2 + b])); held[c * 2 + b] = 0; \
  if :: c == 0 && !CAREFUL -> released = from[c]; released_blk = b :: else fi }
#define WRITE_TO(b) d_step { STORES && c == 0 && ops && CALLER_OK(c) && held[b] && phase[STORE] == IDLE -> \
  printf("lane 0 stores to %d\n", b); ops--; inc[STORE] = inc[0]; epoch[STORE] = epoch[0]; \
  store_current = (tab[b] == held[b]); send(STORE, b, held[b], 0) }

/* The library in a worker. */
proctype Holder(byte c) {
end: do
  :: CLAIM(0)
  :: CLAIM(1)
  :: JOIN_AND_CLAIM(0)
  :: JOIN_AND_CLAIM(1)
  :: RELEASE(0)
  :: RELEASE(1)
  :: WRITE_TO(0)
  :: WRITE_TO(1)
  :: d_step { c == 0 && MAY_CALL(c) && released -> printf("lane 0 repeats a release\n");
       ops--; call[c] = WAITING; send(c, released_blk, released, FREED(released)) }
  :: d_step { CALLING(c) && phase[c] >= WON ->
       acknowledge(c, (phase[c] == WON || (phase[c] == SAW_OWN && call[c] == RESENT && ON(resend_looks)))) }
  :: d_step { c != RIVAL && CALLING(c) && faults -> printf("FAULT lane %d's connection breaks\n", c);
       faults--; call[c] = BROKEN; if :: phase[c] >= WON -> phase[c] = IDLE :: else fi }
  :: d_step { call[c] == BROKEN && (ON(reconnect_drains) -> phase[c] != ADMITTED : phase[STRAY] == IDLE) ->
       printf("lane %d reconnects\n", c);
       if
       :: !ON(reconnect_drains) && IN_FLIGHT(c) ->
          send(STRAY, blk[c], from[c], to[c]); phase[STRAY] = phase[c]; inc[STRAY] = inc[c]; epoch[STRAY] = epoch[c]
       :: else
       fi;
       if :: ON(resend) -> call[c] = RESENT; phase[c] = WIRE :: else -> acknowledge(c, 0) fi }
  od
}

/* A manager that offers a block, and may be gone by the time that its CAS runs. */
#define OFFER(b) d_step { ops && phase[MANAGER] == IDLE && hstate == LIVE && STATE(tab[b]) == FREE -> \
  printf("manager offers %d\n", b); ops--; send(MANAGER, b, tab[b], NEXT(tab[b], OFFERED, 0, hinc)) }
proctype Manager() {
end: do
  :: OFFER(0)
  :: OFFER(1)
  od
}

/* Two of these run at once. A pass is for fenced incarnations, or (by the agent) for the dead slot. */
#define STALE(w) (STATE(w) == OWNED || (ON(sweep_offered) && STATE(w) == OFFERED))
#define TARGET(w) (HEAD(w) == 0 && (for_slot -> (STATE(w) == OWNED && INC(w) == upto % INCS) : \
  (STALE(w) && (INC(w) == upto % INCS || (upto > 1 && INC(w) == (upto - 1) % INCS)))))
#define SWEEP_OK (for_slot -> (upto == hinc && hstate == LIVE && (!ON(guard_slot) || sstate == FENCED)) : \
  (!ON(guard_incarnation) || NAMES_FENCED(seen) || (NAMES_SLOT(seen) && sstate == FENCED)))
#define SWEEPABLE(w) (NAMES_FENCED(w) && STALE(w))
#define SWEEP_DUE (ON(sweep_until_none) -> SWEEPABLE(tab[0]) || SWEEPABLE(tab[1]) : FENCED_THROUGH > swept)
bit first_busy;        /* symmetry: the second sweeper starts only beside the first */
#define MAY_START (!upto && (!second || first_busy))
proctype Sweeper(bit second) {
  byte upto, b, seen; bit for_slot;
end: do
  :: d_step { MAY_START && SWEEP_DUE -> first_busy = 1; upto = FENCED_THROUGH;
       printf("sweeper %d begins, through inc %d\n", second, upto) }
  :: d_step { MAY_START && hstate == LIVE && sstate == FENCED && SLOT_COUNT > 0 -> first_busy = 1;
       printf("sweeper %d begins on the slot\n", second); upto = hinc; for_slot = 1 }
  :: d_step { upto && b < 2 && !seen -> printf("sweeper %d reads %d\n", second, b);
       if :: TARGET(tab[b]) -> seen = tab[b] :: else -> b++ fi }
  :: d_step { seen -> printf("sweeper %d CASes %d\n", second, b);
       if :: tab[b] == seen && SWEEP_OK -> write(b, FREED(seen)) :: else fi;
       seen = 0; b++ }
  :: d_step { seen && faults -> printf("FAULT sweeper %d's CAS is lost\n", second);
       faults--; seen = 0; b++ }
  :: d_step { b == 2 -> printf("sweeper %d ends\n", second);
       if :: !ON(sweep_until_none) && !for_slot && upto > swept -> swept = upto :: else fi;
       first_busy = first_busy && second; upto = 0; b = 0; for_slot = 0 }
  od
}

inline die(c) {
  if
  :: call[c] != UNBORN && inc[c] == hinc && epoch[c] == sepoch ->
     call[c] = DEAD; held[c * 2] = 0; held[c * 2 + 1] = 0;
     if :: IN_FLIGHT(c) :: else -> forget(c) fi
  :: else
  fi
}
inline drop(c) {
  if :: CALLING(c) -> call[c] = BROKEN :: else fi;
  if :: phase[c] != IDLE -> reply(c, LOST) :: else fi
}
#define CLEAR_THROUGH (STALE_COUNT == 0 -> FENCED_THROUGH : clear_through)
inline attach() {
  clear_through = CLEAR_THROUGH;
  hinc++; hstate = LIVE; hdraining = 0; sepoch = 0; sstate = LIVE; sdraining = 0; slot_taken = 0;
  printf("attach: inc %d\n", hinc)
}
#define MAY_ATTACH (hinc < 3 && (!ON(attach_waits) || hinc + 1 - INCS <= CLEAR_THROUGH))
#define MAY_FENCE_SLOT (faults && hstate == LIVE && sstate == LIVE && slot_taken)

/* Fences, attaches, slots and the device's own death. */
proctype Lifecycle() {
end: do
  :: d_step { faults && hstate == LIVE -> printf("FAULT fence of inc %d begins\n", hinc);
       faults--; hstate = FENCING; hdraining = 1 }
  :: d_step { hdraining && (!ON(fence_drains) || WORKERS_DRAINED) &&
              (!ON(fence_drains_offers) || phase[MANAGER] != ADMITTED) ->
       printf("fenced\n"); hstate = FENCED; hdraining = 0 }
  :: d_step { ops + faults > 0 && hstate == FENCED && MAY_ATTACH -> attach() }
  :: d_step { !ON(attach_fences) && faults && hstate == LIVE && MAY_ATTACH -> faults--; attach() }
  :: d_step { MAY_FENCE_SLOT -> printf("FAULT worker dies; its slot's fence begins\n");
       faults--; die(0); die(1); sstate = FENCING; sdraining = 1 }
  :: d_step { MAY_FENCE_SLOT -> printf("FAULT worker only seems dead; its slot's fence begins\n");
       faults--; sstate = FENCING; sdraining = 1 }
  :: d_step { !ON(fenced_only_if_so) && MAY_FENCE_SLOT -> printf("FAULT worker takes a new key for a fence\n");
       faults--; die(0); die(1) }
  :: d_step { sdraining && (!ON(slot_fence_drains) || WORKERS_DRAINED) ->
       printf("slot fenced\n"); sstate = FENCED; sdraining = 0 }
  :: d_step { ops + faults > 0 && hstate == LIVE && sstate == FENCED && (!ON(open_needs_sweep) || SLOT_COUNT == 0) ->
       printf("slot reopened\n"); sepoch++; sstate = LIVE; slot_taken = 0 }
  :: d_step { faults -> printf("FAULT device killed and restarted\n"); faults--;
       drop(0); drop(1); drop(RIVAL); drop(MANAGER); drop(STORE); drop(STRAY);
       if :: !ON(restart_recovers) -> hdraining = 0; sdraining = 0 :: else fi }
  :: d_step { ops + faults > 0 -> ops = 0; faults = 0 }   /* failures settle */
  od
}

#define OWED_FREE(b) (NAMES_FENCED(tab[b]) || (STATE(tab[b]) != FREE && HEAD(tab[b]) == 0 && hstate != LIVE))
#define LEAKED(b) (STATE(tab[b]) == OWNED && !HELD(b))
init {
  atomic {
    inc[0] = 1; inc[RIVAL] = 1; call[1] = UNBORN;
    run Device(0); run Device(1); run Device(RIVAL); run Device(MANAGER); run Device(STORE); run Device(STRAY);
    run Holder(0); run Holder(1); run Holder(RIVAL);
    run Manager(); run Sweeper(0); run Sweeper(1); run Lifecycle()
  }
  d_step { timeout ->   /* nothing is left to do */
    check(OWED_FREE(0) || OWED_FREE(1), P4_fenced_blocks_not_free);
    check(LEAKED(0) || LEAKED(1), P5_leak) }
}
