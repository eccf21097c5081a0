/* Offers and hand-over: one inbox with 2 records, and 2 blocks. Run it with check.py.
 *
 * A giver hands over its claim; two managers each offer free blocks. Two threads of one slot, and a second slot,
 * accept. A withdrawer takes back any record at any moment, which stands for every deadline, and a collector frees
 * orphans. Each step is one CAS or load, and any party may die between two steps. That covers both a chain, which a
 * killed device may cut anywhere, and the separate requests of version 0.1's library. The answer to a CAS may be lost,
 * and is then got by sending it again. core.pml shows that a fence is a barrier, so a dead slot is swept in one step.
 */
#ifndef OFFERS
#define OFFERS 2       /* offers begun */
#endif
#ifndef ACCEPTS
#define ACCEPTS 2      /* accepts begun */
#endif
#ifndef FAULTS
#define FAULTS 1       /* deaths, lost replies, refusals for quota, withdrawals that are too early */
#endif
#ifndef BLOCKS
#define BLOCKS 2       /* 1, with no giver, leaves room for more offers, accepts and faults */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  record_first,        /* the record lists the words before any is offered */
  ready_last,          /* the record is marked ready only once every word is offered */
  serial_rises,        /* every change of a record raises its serial */
  party_is_unique,     /* no two offerers have the same Party, not even two managers */
  body_guarded,        /* only the party named may store to the body, and only while it is writing */
  giver_frees_rest,    /* a giver that cannot finish does not forget the words that it still owns */
  one_acceptor,        /* an acceptor first wins the record by CAS */
  body_after_state,    /* an acceptor reads the state, then the body, and then CASes that state */
  exact_words,         /* an acceptor takes only the very words that are listed */
  all_or_nothing,      /* an acceptor that misses a word acknowledges nothing */
  acceptor_frees_won,  /* ... and frees what it won */
  one_cas_a_word,      /* a slot never accepts a word that it holds or is changing */
  withdraw_record_first, /* a withdrawer frees words only once it has won the record */
  withdraw_list_before,  /* ... and they are those that it read before its CAS */
  withdraw_any_stage,  /* records that are writing or taken are withdrawn too */
  orphans_freed,       /* offered words that no active record lists are freed */
  table_then_records   /* ... by reading the table first, and the records afterwards */
};

/* Parties. */
#define GIVER 1
#define MANAGER 2      /* and 3 */
#define ACCEPTOR 4     /* 4 and 5 are threads of one slot, and 6 is another slot */
#define SLOT_OF(p) (p == 5 -> 4 : p)
#define PARTY(p) (p == MANAGER + 1 && !ON(party_is_unique) -> MANAGER : SLOT_OF(p))

/* The table word: its owner (nobody, the inbox's head as offeree, or a slot) and its generation. */
#define FREE 0
#define OFFERED 7
#define OWNER(w) ((w) & 7)
#define NEXT(w, owner) ((owner) | (((w) >> 3) + 1) << 3)
byte tab[2];

/* An OfferState, and its body: the offered words, 0 where a block is not part of it, and whose tag it bears. */
#define UNUSED 0
#define WRITING 1
#define READY 2
#define TAKEN 3
#define STAGE(s) ((s) & 3)
#define NAMED(s) (((s) >> 2) & 7)
#define MOVED(s, stage, party) ((stage) | (party) << 2 | (((s) >> 5) + ON(serial_rises)) << 5)
short state[2];
byte body[4], tag[2];  /* body[record * 2 + block] */
#define LISTS(r, b, w) (STAGE(state[r]) != UNUSED && body[(r) * 2 + (b)] == (w))

/* What the parties believe, and what the checks need to know. */
bit dead[7];
byte holder[2];        /* the thread whose acknowledged claim has the block */
byte busy[2];          /* the threads, as bits, with an unresolved CAS on the block */
byte meant[8];         /* [offerer * 2 + block]: the words of its offer */
bit spoilt[4];         /* [offerer]: its offer may fail, since it was withdrawn or shares a word with another */
byte author[2];        /* [record]: who made it writing */
byte offers = OFFERS, accepts = ACCEPTS, faults = FAULTS;

bit P1_two_holders, P2_claim_taken_away, P5_leak, O1_not_the_whole_offer, O2_good_offer_failed, O3_record_stuck;
#define check(bad, name) name = (bad); assert(!name)

inline write(b, w) {
  printf("  table[%d] = owner %d gen %d\n", b, OWNER(w), w >> 3);
  check(holder[b] != 0, P2_claim_taken_away);
  tab[b] = w
}
/* Whoever frees an offered word must not break an offer that nobody withdrew. */
#define GOOD(r, b, w) (STAGE(state[r]) != UNUSED && meant[author[r] * 2 + (b)] == (w) && !spoilt[author[r]])
inline free_offered(b, w) {
  if
  :: w && tab[b] == w -> check(GOOD(0, b, w) || GOOD(1, b, w), O2_good_offer_failed); write(b, NEXT(w, FREE))
  :: else
  fi
}
inline move(r, stage, party) {
  state[r] = MOVED(state[r], stage, party);
  printf("  record[%d] = stage %d party %d serial %d\n", r, stage, party, state[r] >> 5)
}
#define DIE d_step { faults && step && !dead[me] -> printf("FAULT %d dies\n", me); faults--; die(); step = 0 }
inline die() {
  dead[me] = 1; dead[(SLOT_OF(me) == 4 -> 9 - me : me)] = 1;
  if :: SLOT_OF(holder[0]) == SLOT_OF(me) -> holder[0] = 0 :: else fi;
  if :: SLOT_OF(holder[1]) == SLOT_OF(me) -> holder[1] = 0 :: else fi
}
#define AT(n) step == (n) && !dead[me]

/* Steps: 1 take the record, 2 store the body, 3 and 4 CAS the words, 5 mark it ready, 6 and 7 give up. */
#define AFTER_RECORD (ON(record_first) -> 2 : 3)
#define AFTER_BODY (ON(record_first) && ON(ready_last) -> 3 : 5)
#define AFTER_WORDS (!ON(record_first) -> 2 : (ON(ready_last) -> 5 : 0))
#define OFFERABLE(b) (b < BLOCKS && OWNER(tab[b]) == (me == GIVER -> GIVER : FREE))
#define BEGIN(record, b0, b1) d_step { AT(0) && !begun && offers && STAGE(state[record]) == UNUSED && \
  (record == 0 || STAGE(state[0]) != UNUSED) && (b0 -> OFFERABLE(0) : me != GIVER || !OFFERABLE(0)) && \
  (b1 -> OFFERABLE(1) : me != GIVER || !OFFERABLE(1)) -> \
  printf("%d begins an offer in record %d\n", me, record); begun = 1; offers--; r = record; seen = state[r]; \
  from[0] = tab[0]; to[0] = (b0 -> NEXT(tab[0], OFFERED) : 0); \
  from[1] = tab[1]; to[1] = (b1 -> NEXT(tab[1], OFFERED) : 0); \
  if :: me == GIVER -> holder[0] = (b0 -> 0 : holder[0]); holder[1] = (b1 -> 0 : holder[1]) :: else fi; step = 1 }
#define SHARES(p, b) (to[b] && meant[(p) * 2 + (b)] == to[b])
proctype Offerer(byte me) {
  byte step, from[2], to[2], b; short seen; bit r, begun, resent;
end: do
  :: BEGIN(0, 1, 1)
  :: BEGIN(0, 1, 0)
  :: BEGIN(0, 0, 1)
  :: BEGIN(1, 1, 1)
  :: BEGIN(1, 1, 0)
  :: BEGIN(1, 0, 1)
  :: d_step { AT(1) -> printf("%d CASes the record to writing\n", me);
       if :: state[r] == seen -> move(r, WRITING, PARTY(me)); author[r] = me; resent = 1 :: else fi;
       seen = MOVED(seen, WRITING, PARTY(me)); step = (resent && state[r] == seen -> AFTER_RECORD : 6); resent = 0;
       meant[me * 2] = to[0]; meant[me * 2 + 1] = to[1];
       if
       :: me != GIVER && (SHARES(5 - me, 0) || SHARES(5 - me, 1)) -> spoilt[MANAGER] = 1; spoilt[MANAGER + 1] = 1
       :: else
       fi }
  :: d_step { AT(2) -> printf("%d stores the body\n", me);
       if
       :: !ON(body_guarded) || (STAGE(state[r]) == WRITING && NAMED(state[r]) == PARTY(me)) ->
          body[r * 2] = to[0]; body[r * 2 + 1] = to[1]; tag[r] = me; step = AFTER_BODY
       :: else -> step = 6
       fi }
  :: d_step { (step == 3 || step == 4) && !dead[me] -> b = step - 3; printf("%d offers %d\n", me, b);
       if :: to[b] && tab[b] == from[b] -> write(b, to[b]); resent = 1 :: else fi;
       if
       :: to[b] && !(resent && tab[b] == to[b]) -> step = 6
       :: (!to[b] || (resent && tab[b] == to[b])) && b == 0 -> step = 4
       :: else -> step = AFTER_WORDS
       fi; resent = 0; b = 0 }
  :: d_step { AT(5) -> printf("%d marks the record ready\n", me);
       if
       :: state[r] == seen -> move(r, READY, PARTY(me)); step = (ON(ready_last) -> 0 : 3)
       :: else -> step = 6
       fi }
  :: d_step { AT(6) -> printf("%d gives up\n", me); spoilt[me] = 1;
       if :: state[r] == seen && NAMED(seen) == PARTY(me) -> move(r, UNUSED, 0) :: else fi; step = 7 }
  :: d_step { AT(7) ->
       for (b : 0 .. 1) {
         if
         :: me == GIVER && ON(giver_frees_rest) && to[b] && tab[b] == from[b] -> write(b, NEXT(from[b], FREE))
         :: else
         fi
       }; b = 0; step = 0 }
  :: d_step { faults && (AT(1) || AT(3) || AT(4)) && me != GIVER && !resent ->
       printf("FAULT %d's CAS goes unanswered, and it sends it again\n", me); faults--; resent = 1 }
  :: d_step { faults && (AT(3) || AT(4)) -> printf("FAULT %d's CAS is refused for quota\n", me); faults--; step = 6 }
  :: DIE
  od
}

/* Steps: 1 read the body, 2 take the record, 3 and 4 CAS the words, 5 answer, 6 let go of the record. */
#define TWIN (me == 6 -> 0 : 9 - me)
#define IN_HAND(b) (list[b] && (SLOT_OF(holder[b]) == SLOT_OF(me) || (TWIN && (busy[b] >> TWIN) & 1)))
#define LOOK(record) d_step { AT(0) && accepts && (me != 5 || accepts < ACCEPTS) && (me != 6 || accepts < ACCEPTS) && \
  (ON(body_after_state) -> STAGE(state[record]) == READY : STAGE(state[record]) != UNUSED) -> \
  printf("%d looks at record %d\n", me, record); accepts--; r = record; step = 1; \
  if :: ON(body_after_state) -> seen = state[r] :: else -> read_body() fi }
inline read_body() { list[0] = body[r * 2]; list[1] = body[r * 2 + 1]; whose = tag[r] }
inline finish() { step = 0; list[0] = 0; list[1] = 0; won[0] = 0; won[1] = 0; seen = 0; r = 0; whose = 0 }
#define WHOLE(b) ((won[b] != 0) == (meant[whose * 2 + b] != 0) && \
  (!won[b] || won[b] == NEXT(meant[whose * 2 + b], SLOT_OF(me))))
proctype Acceptor(byte me) {
  byte step, list[2], won[2], whose, b; short seen; bit r, resent;
end: do
  :: LOOK(0)
  :: LOOK(1)
  :: d_step { AT(1) && (ON(body_after_state) || STAGE(state[r]) == READY) -> step = 2;
       if :: ON(body_after_state) -> read_body() :: else -> seen = state[r] fi }
  :: d_step { AT(2) -> printf("%d CASes the record to taken\n", me);
       if
       :: (state[r] == seen || !ON(one_acceptor)) && !(ON(one_cas_a_word) && (IN_HAND(0) || IN_HAND(1))) ->
          check(state[r] == seen && whose != author[r], O1_not_the_whole_offer);
          if :: state[r] == seen -> move(r, TAKEN, SLOT_OF(me)) :: else fi;
          seen = MOVED(seen, TAKEN, SLOT_OF(me)); step = 3;
          busy[0] = busy[0] | (list[0] != 0) << me; busy[1] = busy[1] | (list[1] != 0) << me
       :: else -> finish()
       fi }
  :: d_step { (step == 3 || step == 4) && !dead[me] -> b = step - 3; printf("%d accepts %d\n", me, b);
       if
       :: list[b] && (tab[b] == list[b] || (!ON(exact_words) && OWNER(tab[b]) == OFFERED)) ->
          won[b] = NEXT(tab[b], SLOT_OF(me)); write(b, won[b])
       :: list[b] && resent && tab[b] == NEXT(list[b], SLOT_OF(me)) -> won[b] = tab[b]
       :: else
       fi; resent = 0; b = 0; step++ }
  :: d_step { AT(4) && list[0] && !won[0] -> printf("%d's chain stops at its miss\n", me); resent = 0; step = 5 }
  :: d_step { AT(5) -> step = 6; busy[0] = busy[0] & ~(1 << me); busy[1] = busy[1] & ~(1 << me);
       if
       :: (ON(all_or_nothing) -> (won[0] || !list[0]) && (won[1] || !list[1]) : won[0] || won[1]) ->
          printf("%d acknowledges the claim\n", me);
          check((won[0] && holder[0]) || (won[1] && holder[1]), P1_two_holders);
          check(!WHOLE(0) || !WHOLE(1), O1_not_the_whole_offer);
          holder[0] = (won[0] -> me : holder[0]); holder[1] = (won[1] -> me : holder[1])
       :: else -> printf("%d missed a word\n", me);
          check(!spoilt[whose], O2_good_offer_failed);
          for (b : 0 .. 1) {
            if :: ON(acceptor_frees_won) && won[b] && tab[b] == won[b] -> write(b, NEXT(won[b], FREE)) :: else fi
          }; b = 0
       fi }
  :: d_step { AT(6) -> if :: state[r] == seen -> move(r, UNUSED, 0) :: else fi; finish() }
  :: d_step { faults && (AT(3) || AT(4)) && !resent ->
       printf("FAULT %d's CAS goes unanswered, and it sends it again\n", me); faults--; resent = 1 }
  :: DIE
  od
}

/* An agent or a manager. A record is overdue once nothing else can happen; withdrawing one earlier is a fault. */
#define WITHDRAWABLE(record) (STAGE(state[record]) == READY || (ON(withdraw_any_stage) && STAGE(state[record]) != UNUSED))
#define PICK(record, when) d_step { step == 0 && when && WITHDRAWABLE(record) -> \
  printf("withdrawer picks record %d\n", record); faults = (faults -> faults - 1 : 0); r = record; seen = state[r]; step = 1 }
bit settled;
proctype Withdrawer() {
  byte step, list[2]; short seen; bit r;
end: do
  :: PICK(0, (faults || settled))
  :: PICK(1, (faults || settled))
  :: d_step { step == 1 -> list[0] = body[r * 2]; list[1] = body[r * 2 + 1]; step = 2 }
  :: d_step { step == 2 -> printf("withdrawer CASes the record\n");
       step = (state[r] == seen || !ON(withdraw_record_first) -> 3 : 6);
       if :: state[r] == seen -> spoilt[author[r]] = 1; move(r, UNUSED, 0) :: else fi }
  :: d_step { step == 3 -> step = 4;
       if :: !ON(withdraw_list_before) -> list[0] = body[r * 2]; list[1] = body[r * 2 + 1] :: else fi }
  :: d_step { step == 4 -> free_offered(0, list[0]); step = 5 }
  :: d_step { step == 5 -> free_offered(1, list[1]); step = 6 }
  :: d_step { step == 6 -> step = 0; list[0] = 0; list[1] = 0; seen = 0; r = 0 }
  :: d_step { faults && step > 2 && step < 6 -> printf("FAULT withdrawer dies\n"); faults--; step = 6 }
  od
}

/* Frees one orphan a pass. It starts a pass over an offer that is in order only once, so that runs end. */
#define ORPHAN(b) (OWNER(tab[b]) == OFFERED && !LISTS(0, b, tab[b]) && !LISTS(1, b, tab[b]))
#define SCAN(block) d_step { step == 0 && ON(orphans_freed) && (ORPHAN(block) || !idle_pass) && \
  (!ON(table_then_records) || OWNER(tab[block]) == OFFERED) -> printf("collector begins on %d\n", block); \
  idle_pass = idle_pass || !ORPHAN(block); b = block; word = (ON(table_then_records) -> tab[b] : 0); step = 1 }
proctype Collector() {
  byte step, word, known[2]; bit b, idle_pass;
end: do
  :: SCAN(0)
  :: SCAN(1)
  :: d_step { step == 1 || step == 2 -> printf("collector reads record %d\n", step - 1);
       known[step - 1] = (STAGE(state[step - 1]) != UNUSED -> body[(step - 1) * 2 + b] : 0); step++ }
  :: d_step { step == 3 ->
       if :: !ON(table_then_records) && OWNER(tab[b]) == OFFERED -> word = tab[b] :: else fi;
       if :: word != known[0] && word != known[1] -> free_offered(b, word) :: else fi;
       step = 0; word = 0; known[0] = 0; known[1] = 0; b = 0 }
  od
}

#define SWEEP(b) d_step { OWNER(tab[b]) != FREE && OWNER(tab[b]) != OFFERED && dead[OWNER(tab[b])] -> \
  printf("the agent sweeps %d\n", b); write(b, NEXT(tab[b], FREE)) }
proctype Agents() {
end: do
  :: SWEEP(0)
  :: SWEEP(1)
  od
}

#define LEAKED(b) (OWNER(tab[b]) != FREE && OWNER(tab[b]) != SLOT_OF(holder[b]))
init {
  atomic {
    if
    :: BLOCKS == 2 -> tab[0] = GIVER; holder[0] = GIVER; tab[1] = GIVER; holder[1] = GIVER
    :: BLOCKS == 2 -> tab[0] = GIVER; holder[0] = GIVER
    :: skip
    fi;
    run Offerer(GIVER); run Offerer(MANAGER); run Offerer(MANAGER + 1);
    run Acceptor(4); run Acceptor(5); run Acceptor(6); run Withdrawer(); run Collector(); run Agents()
  }
  d_step { timeout -> offers = 0; faults = 0; accepts = 0; settled = 1 };
  d_step { timeout ->   /* nothing is left to do */
    check(LEAKED(0) || LEAKED(1), P5_leak);
    check(STAGE(state[0]) != UNUSED || STAGE(state[1]) != UNUSED, O3_record_stuck) }
}
