/* Hosts that leave by giving their blocks, beside a get or a delete. Run it with check.py.
 *
 * There are three hosts, of which two may leave and be powered off, and one block with one shared value.
 * The block's gap holds private bytes, and a private store to it may yet land. A pause is any process not being scheduled.
 * It is assumed that a delete's asks arrive while a giver lingers, which the deleter checks by its clock.
 * A giver that is between two keepers with no block left is off the roll, and has only the list. That is as if it were fenced.
 * deletes.pml has the rolls, and offers.pml the give and the accept.
 * What must hold:
 *   1. Once the delete has said True or False, no host has the value, then or later.
 *   2. With no fault and no delete, the value is never lost, and a get hits unless a host is powered off during it.
 *   3. No other host ever owns the block while it holds private bytes.
 */
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef PART
#define PART DELETE
#endif
#define DELETE 0
#define GET 1
#define BYTES 2
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)
#define N 3
#define NONE N

mtype = {
  nothing,
  leaver_declines,     /* a keeper whose host is leaving promises to take nothing */
  awaits_its_promises, /* ... and its departure ends only once it has kept those that it had made */
  awaits_receipt,      /* ... and has its receipts */
  wipes_gaps,          /* a giver zeroes whatever is not a shared value */
  renews_spoiled,      /* ... and first changes the word of a block to which a store may yet land */
  names_the_heir,      /* a giver answers for a sealed value with its heir's name, and the asker tries again */
  hints_then_receipt,  /* an heir publishes its hints before its receipt */
  giver_doubts,        /* a giver promises a delete nothing from before it lists its values */
  giver_lingers,       /* ... and for a while after the receipt */
  successor_doubts,    /* ... and nor does its next keeper */
  promiser_doubts,     /* nor does an heir, from its promise until it has adopted the values */
  adopts_by_promise,   /* it takes a manifest only under a promise that still stands */
  fenced_giver_stops   /* a giver that has been off the roll asks for no new promise */
};

bit up[N] = 1, on_roll[N] = 1, leaving[N], has[N], hint[N], doubts[N], lingers[N], fenced[N];
byte heir_of[N] = NONE;   /* once the block is sealed */
byte promised[N] = NONE;  /* by heir: to whom */
bit token[N];             /* by giver: the promise that it knows of still stands */
byte manifest[N] = NONE;  /* by heir: whose is on its way */
bit current[N];           /* ... and whether it names the promise that stands */
bit receipt[N];
byte owner, offeree = NONE;
bit secret = PART == BYTES, store_may_land = PART == BYTES;
bit asking, deleted, powered_off;
byte faults = (PART == DELETE -> FAULTS : 0);

bit P_deleted_value_back, P_value_lost, P_get_missed, P_private_bytes_seen;
#define check(bad, name) name = (bad); assert(!name)
#define HAS(h) (up[h] && has[h])
#define HELD (HAS(0) || HAS(1) || HAS(2))
#define SERVES(h) (HAS(h) && owner == h && heir_of[h] == NONE)
#define PROMISE(k) d_step { k != h && on_roll[k] && promised[k] == NONE && (!leaving[k] || !ON(leaver_declines)) -> \
  promised[k] = h; token[h] = 1; heir = k; printf("%d promises %d\n", k, h) }

inline forget_promise(k) {
  if :: promised[k] != NONE -> token[promised[k]] = 0 :: else fi;
  promised[k] = NONE; current[k] = 0
}

proctype Leaver(byte h) {
  byte heir;
  bit listed;
  d_step { leaving[h] = 1; printf("%d begins to leave\n", h) };
end: do
  :: d_step { !has[h] && (promised[h] == NONE || !ON(awaits_its_promises)) -> printf("%d has left\n", h) }; break
  :: up[h] && has[h] && owner == h ->
end_promise: if :: PROMISE(0) :: PROMISE(1) :: PROMISE(2) fi;
     secret = secret && !ON(wipes_gaps);
     doubts[h] = PART == DELETE && ON(giver_doubts);
     d_step { listed = has[h]; heir_of[h] = heir; printf("%d seals the block\n", h) };
     if :: d_step { ON(renews_spoiled) -> store_may_land = 0; secret = secret && !ON(wipes_gaps) } :: else fi;
     if
     :: d_step { owner == h -> printf("the give is refused\n"); forget_promise(heir) }
     :: d_step { owner == h -> owner = NONE; offeree = heir; store_may_land = 0; printf("%d gives\n", h) };
end_manifest: do
        :: d_step { up[h] && listed && token[h] && manifest[heir] == NONE && !receipt[h] -> manifest[heir] = h; current[heir] = 1 }
        :: d_step { on_roll[h] && on_roll[heir] && offeree == heir && !token[h] && promised[heir] == NONE && (!fenced[h] || !ON(fenced_giver_stops)) ->
             promised[heir] = h; token[h] = 1; printf("%d promises again\n", heir) }
        :: receipt[h] || !listed || !ON(awaits_receipt) -> break
        od;
        atomic { has[h] = 0; hint[h] = 0 }
     :: owner != h
     fi;
     atomic { heir_of[h] = NONE; receipt[h] = 0; heir = 0; listed = 0; lingers[h] = doubts[h] && ON(giver_lingers); doubts[h] = 0 }
  od;
  atomic { up[h] = 0; on_roll[h] = 0; powered_off = PART == GET; printf("%d is powered off\n", h) }
}

proctype Heir(byte h) {
  byte giver;
end: do
  :: d_step { up[h] && manifest[h] != NONE && !current[h] && ON(adopts_by_promise) -> manifest[h] = NONE }
  :: d_step { up[h] && manifest[h] != NONE && (current[h] || !ON(adopts_by_promise)) && offeree == h ->
       giver = manifest[h]; offeree = NONE; owner = h; has[h] = 1; printf("%d adopts\n", h); check(secret, P_private_bytes_seen) };
     d_step { forget_promise(h); hint[h] = PART == GET && ON(hints_then_receipt) };
     d_step { receipt[giver] = 1; manifest[h] = NONE; giver = 0 };
     hint[h] = PART == GET && has[h]
  od
}

#define FAULT(text, h) faults--; printf(text, h)
proctype Fate(byte h) {
end: do
  :: d_step { store_may_land && h == 0 -> secret = 1; store_may_land = 0; printf("the private store lands\n") }
  :: d_step { lingers[h] && !asking -> lingers[h] = 0 }
  :: d_step { faults && promised[h] != NONE -> FAULT("FAULT %d's promise lapses\n", h); forget_promise(h) }
  :: d_step { faults && lingers[h] -> FAULT("FAULT %d's keeper restarts\n", h); lingers[h] = ON(successor_doubts) }
  :: d_step { faults && on_roll[h] && h < 2 && offeree != h -> FAULT("FAULT %d is fenced\n", h); on_roll[h] = 0; fenced[h] = 1;
       has[h] = 0; owner = (owner == h -> NONE : owner); forget_promise(h) }
  :: d_step { up[h] && !on_roll[h] -> on_roll[h] = 1 }
  od
}

#define ASK(k) d_step { roll[k] -> roll[k] = 0; has[k] = 0; printf("%d erases\n", k); \
  unsure = unsure || !on_roll[k] || doubts[k] || lingers[k] || (promised[k] != NONE && ON(promiser_doubts)) }

/* The getter tries the hosts that the hints name. It asks all if one of those lacks the value. */
#define TRY(k) d_step { roll[k] -> roll[k] = 0; hit = hit || SERVES(k); \
  unsure = unsure || !HAS(k) || (heir_of[k] != NONE && ON(names_the_heir)) }

proctype User() {
  bit roll[N], unsure, hit;
end: if
  :: d_step { PART == DELETE -> asking = 1; roll[0] = on_roll[0]; roll[1] = on_roll[1]; roll[2] = on_roll[2] };
     do :: ASK(0) :: ASK(1) :: ASK(2) :: else -> break od;
     atomic { asking = 0; deleted = !unsure; printf("the delete is sure: %d\n", deleted) }
  :: d_step { PART == GET -> powered_off = 0; roll[0] = hint[0]; roll[1] = hint[1]; roll[2] = hint[2] };
     do :: TRY(0) :: TRY(1) :: TRY(2)
     :: d_step { !roll[0] && !roll[1] && !roll[2] && unsure && !hit -> unsure = 0; roll[0] = 1; roll[1] = 1; roll[2] = 1 }
     :: else -> break
     od;
     atomic { check(!hit && !powered_off, P_get_missed) }
  fi
}

active proctype Check() {
  byte h;
  atomic {
    has[0] = 1; hint[0] = 1;
    for (h : 0 .. N - 1) { run Heir(h); run Fate(h) };
    run Leaver(0); run Leaver(1); run User()
  };
end: do
  :: d_step { deleted && (SERVES(0) || SERVES(1) || SERVES(2)) -> check(1, P_deleted_value_back) }
  :: d_step { PART == GET && (!HELD || (offeree != NONE && !up[offeree])) -> check(1, P_value_lost) }
  od
}
