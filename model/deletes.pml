/* A shared delete of one value, against whatever befalls its holder. Run it with check.py.
 *
 * A pause is any process not being scheduled. The value lies on device 0 of two, even if it is empty.
 * No drain moves the value: leave.pml has hosts that leave. Every hit, though it loads nothing for its caller, needs an answer from that device.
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
  refused_drops,       /* it drops the shared values if no device lets it listen */
  former_member_stays, /* a host stays on the roll though it is no longer a member */
  device_guards_hit    /* a hit needs the value's block, and not only the index */
};

bit was_set, has, owned, offered, serves = 1, member = 1;
byte keeper = 1;       /* which of the holder's keepers lives */
byte enrolled[2];      /* which one each device has noted */
bit ended[2];          /* the eras whose end it has yet to hear of */
bit looking, deleted;
byte faults = FAULTS;

bit P_deleted_value_hit;
#define check(bad, name) name = (bad); assert(!name)
#define LISTENS (serves && member && (enrolled[0] == keeper || enrolled[1] == keeper))
#define MAY_LISTEN(device) (member && !ended[device] && !looking)
#define HITS (has && (owned || !ON(device_guards_hit)) && serves && member)
inline listen(device) {
  printf("the keeper listens at device %d\n", device);
  enrolled[device] = keeper
}
inline end_era(device) {
  printf("FAULT device %d fences the holder, or loses its memory\n", device);
  faults--; enrolled[device] = 0; ended[device] = 1
}
inline catch_up() { ended[0] = 0; ended[1] = 0 }

active proctype Faults() {
end: do
  :: d_step { faults -> end_era(0); owned = 0; offered = 0 }
  :: d_step { faults -> end_era(1) }
  :: d_step { faults && member -> faults--; member = 0; printf("FAULT the holder is no member\n") }
  :: d_step { !member -> member = 1; printf("the holder is a member again\n") }
  :: d_step { deleted && HITS -> check(1, P_deleted_value_hit) }
  od
}

active proctype Keeper() {
end: do
  :: d_step { MAY_LISTEN(0) -> listen(0) }
  :: d_step { MAY_LISTEN(1) -> listen(1) }
  :: d_step { !was_set && (enrolled[0] == keeper || ended[0] || !ON(listens_before_set)) ->
       was_set = 1; has = 1; owned = !ended[0]; printf("the value is set\n") }
  :: d_step { ended[0] || ended[1] -> catch_up(); printf("the keeper catches up\n") }
  :: d_step { faults -> faults--; serves = 0; offered = owned; printf("FAULT the keeper gives its blocks\n") };
     d_step { keeper++; catch_up(); printf("the next keeper starts\n") };
     if :: d_step { ON(enrols_then_accepts) && MAY_LISTEN(0) -> listen(0) }
        :: d_step { !member || ended[0] -> has = has && !ON(refused_drops) }
        :: !ON(enrols_then_accepts)
     fi;
     atomic { has = has && offered; offered = 0; serves = 1; printf("it accepts\n") }
  od
}

active proctype Delete() {
  bit on_roll, doubts;
end: was_set;
  if :: d_step { looking = 1; on_roll = (ON(life_before_offers) -> enrolled[0] == keeper : enrolled[0] && offered) };
        d_step { on_roll = on_roll || (ON(life_before_offers) -> enrolled[0] && offered && ON(offers_keep_place) : enrolled[0] == keeper);
                 looking = 0 }
     :: doubts = ON(roll_needs_all)
  fi;
  if :: on_roll = on_roll || enrolled[1] == keeper :: doubts = doubts || ON(roll_needs_all) fi;
  atomic { on_roll = on_roll && (member || ON(former_member_stays));
           printf("the holder is on a roll: %d\n", on_roll) };
  do
  :: d_step { on_roll && LISTENS -> on_roll = 0; has = 0; printf("the holder erases\n") }
  :: d_step { on_roll -> on_roll = 0; doubts = doubts || ON(silence_is_doubt); printf("the holder does not answer\n") }
  :: else -> break
  od;
  atomic { deleted = !doubts; printf("the delete is sure: %d\n", deleted) }
}
