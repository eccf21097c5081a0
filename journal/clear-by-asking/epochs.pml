/* A shared namespace's epoch on two devices, against a clear and lost memory. Run it with check.py.
 *
 * OLD was the epoch before the clear, which makes NEW. A host that finds none makes one that is unused, but may be
 * lower or higher than those. A call has credentials for one life of each device.
 * What must hold: no get that begins after the clear has succeeded goes by OLD.
 */
#ifndef WIPES
#define WIPES 2
#endif
#ifndef GETS
#define GETS 1
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)
#define OLD 2
#define NEW 3

mtype = {
  nothing,
  clear_needs_all,     /* a clear fails unless every device answers */
  clear_looks_again,   /* ... and still has the new epoch once all have been told */
  first_is_unused      /* a namespace's first epoch is not a fixed number */
};

byte epoch[2] = OLD, life[2], wipes = WIPES;
bit cleared;

bit P_cleared_value_hit;
#define check(bad, name) name = (bad); assert(!name)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define ANSWERS(device) (known[device] == life[device])
inline begin() { known[0] = life[0]; known[1] = life[1] }
inline raise(device, to) { atomic { if :: ANSWERS(device) -> epoch[device] = MAX(epoch[device], to) :: missed = 1 fi } }
inline load(device) { atomic { if :: ANSWERS(device) -> seen = MAX(seen, epoch[device]) :: skip fi } }
inline confirm(device) { missed = missed || (ON(clear_looks_again) && !(ANSWERS(device) && epoch[device] >= NEW)) }
inline wipe(device) { printf("FAULT device %d loses its memory\n", device); wipes--; life[device]++; epoch[device] = 0 }

active proctype Faults() {
end: do :: d_step { wipes -> wipe(0) } :: d_step { wipes -> wipe(1) } od
}

active proctype Clear() {
  byte known[2];
  bit missed;
  d_step { begin() };
  raise(0, NEW); raise(1, NEW); confirm(0); confirm(1);
  atomic { cleared = !missed || !ON(clear_needs_all); printf("the clear returns %d\n", cleared) }
}

active [2] proctype Getter() {
  byte known[2], seen, gets;
  bit missed, after_clear;
end: do
  :: d_step { gets < GETS -> gets++; begin(); after_clear = cleared; seen = 0; missed = 0 };
     load(0); load(1);
     atomic {
       if :: !seen -> if :: seen = 1 :: seen = 4 :: !ON(first_is_unused) -> seen = OLD fi :: else fi;
       printf("a get goes by %d\n", seen); check(after_clear && seen == OLD, P_cleared_value_hit) };
     raise(0, seen); raise(1, seen)
  od
}
