/* A shared delete of one value, against whatever befalls its holder. Run it with check.py.
 *
 * A pause is any process not being scheduled. The value lies on device 0 of two, or is empty and lies nowhere.
 * It is assumed that the heir is on the rolls, that a keeper which can write or accept a block can listen at that
 * device, and that a delete's asks arrive while a bequest lingers. So is what the code does not ensure: that a
 * keeper lends no empty value between an era's end and hearing of it, and that its users hear at once.
 * What must hold: once the delete has said True or False, nobody can hit the value.
 */
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  roll_needs_all,      /* a delete promises nothing unless every device has given its roll */
  silence_is_doubt,    /* ... and every keeper on them has answered */
  listens_before_set,  /* a keeper reserves no room until it is on a roll */
  offers_keep_place,   /* a host stays on the roll while its blocks are on offer */
  life_before_offers,  /* ... and the device looks at those second */
  enrols_then_accepts, /* the next keeper listens before it accepts them */
  blockless_drops,     /* it drops the shared values if it gets no block */
  refused_drops,       /* ... or if no device lets it listen */
  former_member_stays, /* a host stays on the roll though it is no longer a member */
  forgotten_drops,     /* a keeper drops its empty values once the eras of all its anchors have ended */
  anchors_come_first,  /* ... which are the devices that it reached before it had any */
  lag_hides_empty,     /* users pass over empty values until the keeper has seen the present eras */
  leaver_doubts,       /* a keeper promises nothing while it bequeaths */
  bequest_lingers,     /* ... and for a while afterwards */
  heir_doubts          /* nor does an heir, until it has stored its batch */
};

bit is_empty, was_set, has, owned, offered, serves = 1, member = 1, lags;
byte keeper = 1;       /* which of the holder's keepers lives */
byte enrolled[2];      /* which one each device has noted */
bit anchor[2], ended[2];  /* the keeper's anchors; and the eras whose end it has yet to hear of */
bit bequeaths, inherits, in_hand, heir_has;
bit looking, asking, deleted;
byte faults = FAULTS;

bit P_deleted_value_hit;
#define check(bad, name) name = (bad); assert(!name)
#define LISTENS (serves && member && (enrolled[0] == keeper || enrolled[1] == keeper))
#define MAY_LISTEN(device) (member && !ended[device] && !looking)
#define IS_WHOLE (has && (is_empty || owned))
#define HITS (IS_WHOLE && serves && member && !(is_empty && lags && ON(lag_hides_empty)))
inline listen(device) {
  printf("the keeper listens at device %d\n", device);
  enrolled[device] = keeper; anchor[device] = anchor[device] || !has || !serves || !ON(anchors_come_first)
}
inline end_era(device) {
  printf("FAULT device %d fences the holder, or loses its memory\n", device);
  faults--; enrolled[device] = 0; ended[device] = 1; lags = 1
}
inline catch_up() { anchor[0] = anchor[0] && !ended[0]; anchor[1] = anchor[1] && !ended[1]; ended[0] = 0; ended[1] = 0; lags = 0 }

active proctype Faults() {
end: do
  :: d_step { faults -> end_era(0); owned = 0; offered = 0 }
  :: d_step { faults -> end_era(1) }
  :: d_step { faults && member -> faults--; member = 0; printf("FAULT the holder is no member\n") }
  :: d_step { !member -> member = 1; printf("the holder is a member again\n") }
  :: d_step { deleted && (HITS || heir_has) -> check(1, P_deleted_value_hit) }
  od
}

active proctype Keeper() {
  if :: is_empty = 1 :: skip fi;
end: do
  :: d_step { MAY_LISTEN(0) -> listen(0) }
  :: d_step { MAY_LISTEN(1) -> listen(1) }
  :: d_step { !was_set && (anchor[0] || (is_empty && anchor[1]) || !ON(listens_before_set)) ->
       was_set = 1; has = 1; owned = !ended[0] && (anchor[0] || !is_empty);
       printf("the value is set; empty: %d\n", is_empty) }
  :: d_step { lags -> catch_up(); has = has && (!is_empty || anchor[0] || anchor[1] || !ON(forgotten_drops));
       printf("the keeper catches up\n") }
  :: d_step { faults -> faults--; serves = 0; offered = owned; printf("FAULT the keeper gives its blocks\n") };
     d_step { keeper++; anchor[0] = 0; anchor[1] = 0; catch_up(); printf("the next keeper starts\n") };
     if :: d_step { ON(enrols_then_accepts) && MAY_LISTEN(0) -> listen(0) }
        :: d_step { !member || ended[0] -> has = has && !ON(refused_drops) }
        :: !ON(enrols_then_accepts)
     fi;
     atomic { has = has && (offered || !ON(blockless_drops)); offered = 0; serves = 1; printf("it accepts\n") }
  :: d_step { is_empty && owned -> owned = 0; printf("the keeper releases its last block\n") }
  od
}

active proctype Bequest() {
end: d_step { has && LISTENS -> bequeaths = 1; printf("the holder is drained\n") };
  inherits = 1;
  d_step { in_hand = HITS && LISTENS; printf("the heir gets %d\n", in_hand) };
  d_step { heir_has = in_hand; printf("the heir stores it\n") };
  inherits = 0;
  d_step { has = has && !in_hand; printf("the holder has the receipt\n") };
  d_step { !asking || !ON(bequest_lingers) -> bequeaths = 0 }
}

active proctype Delete() {
  bit on_roll, doubts, asks_heir = 1;
end: was_set;
  if :: d_step { looking = 1; on_roll = (ON(life_before_offers) -> enrolled[0] == keeper : enrolled[0] && offered) };
        d_step { on_roll = on_roll || (ON(life_before_offers) -> enrolled[0] && offered && ON(offers_keep_place) : enrolled[0] == keeper);
                 looking = 0 }
     :: doubts = ON(roll_needs_all)
  fi;
  if :: on_roll = on_roll || enrolled[1] == keeper :: doubts = doubts || ON(roll_needs_all) fi;
  atomic { on_roll = on_roll && (member || ON(former_member_stays)); asking = 1;
           printf("the holder is on a roll: %d\n", on_roll) };
  do
  :: d_step { on_roll && LISTENS -> on_roll = 0; has = 0; doubts = doubts || (bequeaths && ON(leaver_doubts)); printf("the holder erases\n") }
  :: d_step { on_roll -> on_roll = 0; doubts = doubts || ON(silence_is_doubt); printf("the holder does not answer\n") }
  :: d_step { asks_heir -> asks_heir = 0; heir_has = 0; doubts = doubts || (inherits && ON(heir_doubts)); printf("the heir erases\n") }
  :: else -> break
  od;
  atomic { asking = 0; deleted = !doubts; printf("the delete is sure: %d\n", deleted) }
}
