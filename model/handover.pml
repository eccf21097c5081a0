/* Promise 11: only its deadline, or the end of a party to it, destroys a hand-over. Run it with check.py.
 *
 * One claim of 2 blocks, one record, a giver, and two slots of the receiving host. offers.pml shows that nobody gets
 * what is not theirs; this model shows that the contents survive. Each CAS of a chain is a step of its own, because a
 * large offer takes several requests, and a killed device may stop a chain anywhere. Any party may stall for ever
 * between two steps, the receiver's room may go at any time, a give may time out, and an accept may be cancelled or may
 * ask for too little.
 */
#ifndef FAULTS
#define FAULTS 3       /* refusals, timeouts, cancellations, lost replies, deaths and deadlines */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  room_pledged,          /* with an offer's first word, the device sets room aside for the rest */
  refused_giver_keeps,   /* a give that passed no word leaves the claim with the giver */
  pledge_recovered,      /* a device that restarts works out its pledges from the records and the words */
  chain_resolved,        /* after an unanswered chain, its sender reads the words and sends the rest */
  taken_whole,           /* an accept that wants fewer blocks leaves the offer alone */
  late_win_put_back,     /* a cancelled accept whose chain won offers the blocks to its own host */
  live_party_kept,       /* a record that a live slot is writing or taking stands until its deadline */
  writing_frees_nothing  /* withdrawing a record that is not ready frees none of the words that it lists */
};

#define FREE 0
#define GIVER 1        /* the receiver's slots are 2 and 3 */
#define OFFERED 4
#define OWNER(w) ((w) & 7)
#define NEXT(w, owner) ((owner) | (((w) >> 3) + 1) << 3)
byte tab[2] = GIVER;

#define UNUSED 0
#define WRITING 1
#define READY 2
#define TAKEN 3
#define STAGE(s) ((s) & 3)
#define NAMED(s) (((s) >> 2) & 3)
#define MOVED(s, stage, party) ((stage) | (party) << 2 | (((s) >> 4) + 1) << 4)
short state;
byte body[2];

byte holder = GIVER;   /* whose program has been told that it holds the claim */
bit dead[4], called_off;
bit excused;           /* the deadline has passed, or a party has ended */
bit has_room = 1, pledged;
byte faults = FAULTS;

bit P1_two_holders, P5_leak, P11_contents_destroyed, P11_claim_incomplete, P11_never_arrives;
#define check(bad, name) name = (bad); assert(!name)

/* A worker's steps. */
#define IDLE 0
#define RECORD 1       /* an offerer wins the record and stores the body */
#define OFFER 2        /* 2 and 3: the words of its chain, and 4: the record to ready */
#define GIVE_UP 5
#define TAKE 6         /* an acceptor's chain: the record, 7 and 8: the words, and 9: the record again */
#define ANSWER 10

inline write(b, w) {
  printf("  table[%d] = owner %d gen %d\n", b, OWNER(w), w >> 3);
  check(OWNER(w) == FREE && !excused, P11_contents_destroyed);
  tab[b] = w
}
inline move(stage, party) { state = MOVED(state, stage, party); printf("  record = stage %d party %d\n", stage, party) }
inline free_own() {
  if :: OWNER(tab[0]) == me -> write(0, NEXT(tab[0], FREE)) :: else fi;
  if :: OWNER(tab[1]) == me -> write(1, NEXT(tab[1], FREE)) :: else fi
}
inline end_record() { if :: state == seen -> move(UNUSED, 0) :: else fi }
inline tell_program() {
  check(holder != 0, P1_two_holders);
  check(OWNER(tab[0]) != me || OWNER(tab[1]) != me, P11_claim_incomplete);
  holder = me
}
inline rest() { step = IDLE; seen = 0; list[0] = 0; list[1] = 0 }

#define AT(n) (step == (n) && !dead[me])
#define FAULT(when, what) faults && (when) -> printf(what, me); faults--
/* What is put back stays on its head. A pledge ends with its record. */
#define FITS (me != GIVER || has_room || (pledged && state == seen))
#define NONE_PASSED (OWNER(tab[0]) == me)

proctype Worker(byte me) {
  byte step, list[2], b; short seen;
end: do
  :: d_step { AT(IDLE) && me == GIVER && holder == me && has_room -> printf("the giver gives\n"); holder = 0; step = RECORD }
  :: d_step { AT(RECORD) && STAGE(state) == UNUSED -> move(WRITING, me); seen = state; called_off = 0;
       body[0] = NEXT(tab[0], OFFERED); body[1] = NEXT(tab[1], OFFERED); step = OFFER }
  :: d_step { (AT(OFFER) || AT(OFFER + 1)) && FITS -> b = step - OFFER; write(b, NEXT(tab[b], OFFERED));
       pledged = (b == 0 && me == GIVER && ON(room_pledged)); b = 0; step++ }
  :: d_step { (AT(OFFER) || AT(OFFER + 1)) && !FITS -> printf("%d's word is refused\n", me);
       called_off = (step == OFFER && state == seen); step = GIVE_UP }
  :: d_step { AT(OFFER + 2) -> if :: state == seen -> move(READY, me) :: else fi; rest() }
  :: d_step { FAULT(AT(OFFER) && me == GIVER, "FAULT %d's give times out\n");
       called_off = (state == seen); step = GIVE_UP }
  :: d_step { AT(GIVE_UP) -> end_record();
       if :: NONE_PASSED && ON(refused_giver_keeps) -> tell_program() :: else -> free_own() fi; rest() }

  :: d_step { AT(IDLE) && me != GIVER && STAGE(state) == READY -> printf("%d reads the offer\n", me);
       seen = state; list[0] = body[0]; list[1] = body[1]; step = TAKE }
  :: d_step { AT(TAKE) -> if :: state == seen -> move(TAKEN, me); seen = state; step++ :: else -> rest() fi }
  :: d_step { AT(TAKE + 1) || AT(TAKE + 2) -> b = step - TAKE - 1;
       if :: tab[b] == list[b] -> write(b, NEXT(tab[b], me)); step++ :: else -> end_record(); free_own(); rest() fi; b = 0 }
  :: d_step { AT(TAKE + 3) -> end_record(); rest(); step = ANSWER }
  :: d_step { AT(ANSWER) -> printf("%d acknowledges the claim\n", me); tell_program(); rest() }
  :: d_step { FAULT(AT(TAKE), "FAULT %d is cancelled before its chain, or wants one block\n"); rest() }
  :: d_step { FAULT(AT(ANSWER) && !ON(taken_whole), "FAULT %d wants one block\n"); write(1, NEXT(tab[1], FREE)) }
  :: d_step { FAULT(AT(ANSWER), "FAULT %d was cancelled after it sent its chain\n");
       if :: ON(late_win_put_back) -> step = RECORD :: else -> free_own(); rest() fi }

  :: d_step { FAULT(AT(OFFER + 1) || AT(OFFER + 2) || AT(TAKE + 2), "FAULT the device is killed in %d's chain\n");
       pledged = pledged && ON(pledge_recovered);
       if :: ON(chain_resolved) :: else -> end_record(); free_own(); rest() fi }
  :: d_step { FAULT(!dead[me] && step != IDLE && step != TAKE, "FAULT %d dies\n"); dead[me] = 1; excused = 1; free_own() }
  od
}

/* A give that was called off has a deadline too, but its passing excuses nothing. */
#define UNFINISHED (STAGE(state) == WRITING || STAGE(state) == TAKEN)
#define IS_ORPHAN(b) (OWNER(tab[b]) == OFFERED && (STAGE(state) == UNUSED || body[b] != tab[b]))
inline withdraw() {
  if :: STAGE(state) != WRITING || !ON(writing_frees_nothing) -> list[0] = body[0]; list[1] = body[1] :: else fi;
  move(UNUSED, 0)
}
#define FREE_LISTED(b) d_step { list[b] -> if :: tab[b] == list[b] -> write(b, NEXT(tab[b], FREE)) :: else fi; list[b] = 0 }
proctype Janitor() {
  byte list[2];
end: do
  :: d_step { faults && !list[0] && !list[1] && STAGE(state) != UNUSED -> printf("FAULT the deadline passes\n"); faults--;
       excused = excused || !(STAGE(state) == WRITING && called_off); withdraw() }
  :: d_step { !list[0] && !list[1] && UNFINISHED && (dead[NAMED(state)] || !ON(live_party_kept)) ->
       printf("the janitor ends a record that is stuck\n"); withdraw() }
  :: d_step { faults && has_room -> printf("FAULT the receiver's quota is used up or lowered\n"); faults--; has_room = 0 }
  :: d_step { !has_room && STAGE(state) == UNUSED && holder == GIVER -> printf("the receiver has room again\n"); has_room = 1 }
  :: FREE_LISTED(0)
  :: FREE_LISTED(1)
  :: d_step { IS_ORPHAN(0) -> write(0, NEXT(tab[0], FREE)) }
  :: d_step { IS_ORPHAN(1) -> write(1, NEXT(tab[1], FREE)) }
  od
}

#define LEAKED(b) (OWNER(tab[b]) != FREE && OWNER(tab[b]) != holder && STAGE(state) != READY)
init {
  atomic { run Worker(GIVER); run Worker(2); run Worker(3); run Janitor() }
  d_step { timeout ->   /* nothing is left to do */
    check(holder <= GIVER && !excused, P11_never_arrives);
    check(LEAKED(0) || LEAKED(1), P5_leak) }
}
