/* A shared clear asks three keepers, slice by slice, while they pass one value on. Run it with check.py.
 *
 * A pause is any process not being scheduled, and no rule needs a clock. Each index has two slices, and the value may land in either.
 * A giver may leave the roll once it is done. deletes.pml checks that the roll has every keeper that can hold a value.
 * What must hold: once the clear has returned True, no keeper has the value, or comes to have it.
 */
#ifndef GIVES
#define GIVES 2
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)
#define N 3
#define SLICES 2
#define NONE 9

mtype = {
  nothing,
  silence_is_doubt,  /* a clear fails unless every keeper on the roll answers */
  giver_doubts,      /* ... and none of them is giving */
  heir_doubts,       /* ... or inheriting */
  arrivals_counted,  /* ... and each has counted as many inheritances in every round */
  one_more_round     /* the last round comes after the last slice */
};

byte slice[N] = NONE, inheritances[N], gives;
bit inherits[N], bequeaths[N], has_left[N], cleared;

bit P_cleared_value_left;
#define check(bad, name) name = (bad); assert(!name)

active [N] proctype Giver() {
  byte heir;
end: do
  :: atomic { gives < GIVES && slice[_pid] != NONE && !inherits[_pid] -> gives++; bequeaths[_pid] = 1;
       if :: heir = (_pid + 1) % N :: heir = (_pid + 2) % N fi };
     atomic {
       if :: !has_left[heir] && !inherits[heir] -> inherits[heir] = 1
          :: else -> bequeaths[_pid] = 0; goto end fi };
     /* The giver may be done before the heir is, or keep its copy for lack of a receipt. */
     atomic { printf("%d gives to %d\n", _pid, heir); bequeaths[_pid] = 0;
       if :: slice[_pid] = NONE :: slice[_pid] = NONE; has_left[_pid] = !inherits[_pid] :: skip fi };
     atomic { if :: slice[heir] = 0 :: slice[heir] = 1 fi; check(cleared, P_cleared_value_left) };
     inheritances[heir]++;
     inherits[heir] = 0
  od
}

inline ask(k) {
  atomic {
    if
    :: to_ask[k] -> to_ask[k] = 0;
       sure = sure && !(ON(giver_doubts) && bequeaths[k]) && !(ON(heir_doubts) && inherits[k]);
       sum = sum + 16 + inheritances[k];
       if :: slice[k] == round -> slice[k] = NONE :: else fi
    :: to_ask[k] -> to_ask[k] = 0; sum = sum + 16; sure = sure && !ON(silence_is_doubt)
    fi }
}

active proctype Clear() {
  byte round, sum, first;
  bit to_ask[N], sure = 1;
  if :: slice[0] = 0 :: slice[0] = 1 fi;
  do
  :: round < SLICES + ON(one_more_round) ->
     d_step { to_ask[0] = !has_left[0]; to_ask[1] = !has_left[1]; to_ask[2] = !has_left[2]; sum = 0 };
     do :: ask(0) :: ask(1) :: ask(2) :: !to_ask[0] && !to_ask[1] && !to_ask[2] -> break od;
     atomic { first = (round -> first : sum); sure = sure && (sum == first || !ON(arrivals_counted)); round++ }
  :: else -> break
  od;
  atomic { cleared = sure; printf("the clear returns %d\n", cleared);
    check(cleared && (slice[0] != NONE || slice[1] != NONE || slice[2] != NONE), P_cleared_value_left) }
}
