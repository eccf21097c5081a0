/* Remote gets of one key, against eviction, reuse, a fence, lost letters, a late answer and a clear. Run it with check.py.
 *
 * A pause is any process not being scheduled. Hints are garbage: the asker always asks.
 * A value has two pieces, in one block. Its bytes and its digest are 1 if its set began before the clear, and 2 if after.
 * OTHER is another key's value, PRIVATE a private one, and SECRET what the block's next owner writes.
 * What must hold: no bytes but the value's leave the device, and a hit is of this key and no older than the last clear.
 */
#ifndef SETS
#define SETS 2
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)
#define KEY 2
#define OTHER 7
#define PRIVATE 8
#define SECRET 9
#define CUT 0

mtype = {
  nothing,
  lent_until_ended,    /* the keeper reuses no bytes until the device has ended their letters */
  each_piece_judged,   /* the guard judges a letter's pieces as they are read */
  ticket_checked       /* the asker ignores answers to its earlier asks */
};

byte age = 1;          /* 2 once the clear has reached the holder */
byte cleared = 1;      /* 2 once it has returned */
bit owned = 1;         /* by the holder, under the word that its permits name */
byte piece[2];
byte entry;            /* the value in the holder's index, or 0 */
byte lent;

chan asks = [2] of { byte, byte };     /* ticket, name */
chan letters = [2] of { byte, byte };  /* ticket, digest or 0 */
chan wire = [1] of { byte, byte, byte, byte };

bit P_foreign_bytes, P_wrong_hit;
#define check(bad, name) name = (bad); assert(!name)

active proctype Keeper() {
  byte sets, name;
end: do
  :: atomic { sets < SETS -> entry = 0;
       if :: name = age :: name = OTHER :: name = PRIVATE fi };
end_lent: (!lent || !ON(lent_until_ended));
     atomic { if :: owned -> piece[0] = name :: else fi };
     atomic { if :: owned -> piece[1] = name :: else fi };
     atomic { printf("the holder sets %d\n", name); entry = (name < age -> 0 : name); name = 0; sets++ }
  od
}

/* A fence, a killed keeper or a release. The index may go on naming the block. */
active proctype Loss() { atomic { printf("FAULT the block is lost\n"); owned = 0; piece[0] = SECRET; piece[1] = SECRET } }

active proctype Clear() { atomic { age = 2; entry = (entry == 1 -> 0 : entry) }; atomic { printf("a clear returns\n"); cleared = 2 } }

active proctype Lender() {
  byte ticket, name;
end: do
  :: atomic { asks ? ticket, name; if :: entry && (entry == name || (entry == 1 && name == KEY)) -> lent++; name = entry :: else -> name = 0 fi };
     atomic { if :: owned || !name -> letters ! ticket, name :: lent = lent - (name != 0) fi; ticket = 0; name = 0 }
  od
}

#define LOAD(n) (owned || !ON(each_piece_judged) -> piece[n] : CUT)

active proctype Device() {
  byte ticket, digest, first, second;
end: do
  :: atomic { letters ? ticket, digest; first = (digest -> LOAD(0) : CUT) };
     atomic { second = (first -> LOAD(1) : CUT); lent = lent - (digest != 0);
       check((first != CUT && first != digest) || (second != CUT && second != digest), P_foreign_bytes) };
end_wire: atomic { if :: wire ! ticket, digest, first, second :: skip fi; ticket = 0; digest = 0; first = 0; second = 0 }
  od
}

active proctype Asker() {
  byte gets, floor, name, got, ticket, digest, first, second;
end: do
  :: atomic { gets < 2 -> gets++; floor = cleared };
     if :: name = KEY :: name = OTHER fi;
     asks ! gets, name;
     do
     :: atomic { wire ? ticket, digest, first, second;
          got = ((ticket == gets || !ON(ticket_checked)) && first == digest && second == digest -> first : 0);
          ticket = 0; digest = 0; first = 0; second = 0 }
     :: break  /* done, or out of patience */
     od;
     atomic { printf("a get of %d gives %d\n", name, got);
       check(got && (name == OTHER -> got != OTHER : got < floor || got > 2), P_wrong_hit);
       name = 0; got = 0; floor = 0 }
  od
}
