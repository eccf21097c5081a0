/* One setting of the policy, on a device and on the disk of a manager that is away. Run it with check.py.
 *
 * The device loses the changes that the disk has: it is wiped and seeded from an older copy, or it is put back to one
 * while the agents vouch for it wrongly. The lost past made no leap of its own.
 * What must hold: a change that is complete after that is not undone when the disk returns.
 */
#ifndef CHANGES
#define CHANGES 6
#endif
#define LEAP 2
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  admission_leaps,     /* the floor rises when new memory is admitted */
  unsure_leaps,        /* ... and at the first command on a device that only agents vouch for */
  floor_decides        /* a copy that missed a leap overrides nothing that was made since */
};

typedef Copy { byte floor, counter; bit value };
Copy device, older, disk;
byte changes = CHANGES;
bit has_older, has_lost, away, unsure, is_decided, decided;

bit P_change_undone;
#define check(bad, name) name = (bad); assert(!name)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

inline copy(to, from) { to.floor = from.floor; to.counter = from.counter; to.value = from.value }
inline leap() { device.floor = MAX(device.floor, device.counter) + LEAP }
inline change(to) {
  printf("a command sets it to %d\n", to); changes--;
  if :: unsure && ON(unsure_leaps) -> leap() :: else fi; unsure = 0;
  device.counter = MAX(device.floor, device.counter) + 1; device.value = to;
  is_decided = has_lost; decided = to;
  if :: !away -> copy(disk, device) :: else fi
}

active proctype World() {
end: do
  :: d_step { changes -> change(0) }
  :: d_step { changes -> change(1) }
  :: d_step { !has_older -> printf("the device is copied\n"); has_older = 1; copy(older, device) }
  :: d_step { !away && !has_lost -> printf("FAULT the manager stops\n"); away = 1 }
  :: d_step { away && has_older && !has_lost -> printf("FAULT the device is wiped, and seeded from the copy\n");
       has_lost = 1; copy(device, older); if :: ON(admission_leaps) -> leap() :: else fi }
  :: d_step { away && has_older && !has_lost -> printf("FAULT the copy is put back, and agents vouch for it\n");
       has_lost = 1; copy(device, older); unsure = 1 }
  :: d_step { away -> printf("the manager returns\n"); away = 0; unsure = 0;
       if
       :: ON(floor_decides) && disk.floor + LEAP <= device.floor && device.counter > device.floor
       :: else -> if :: disk.counter > device.counter -> device.counter = disk.counter; device.value = disk.value :: else fi
       fi;
       copy(disk, device); check(is_decided && device.value != decided, P_change_undone) }
  od
}
