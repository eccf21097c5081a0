/* One connection of one slot, whose process may be copied with its memory. Run it with check.py.
 *
 * Links break, verdicts are lost, and a dial that its process has given up may still arrive. The copy inherits the token
 * and the count of requests, but no connection. core.pml shows that replacing a session and fencing are barriers, so
 * here each is one step. What must hold: once the device has run a request that one process sent after the copy, it
 * runs none of the other's. That is what makes a process's own word in the table proof that its CAS won.
 */
#ifndef DIALS
#define DIALS 4
#endif
#ifndef AGENT
#define AGENT 0        /* 1: a process may restart, and then resumes with no token */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  token_checked,       /* a dial must show the token of the latest link */
  requests_counted,    /* ... and must have sent as many requests on it as the device ran */
  previous_stays_good, /* what the latest dial showed stays good, in case its verdict was lost */
  previous_until_used, /* ... but only until the new link has carried a request */
  previous_is_exact,   /* ... and only with the same count */
  late_dial_refused,   /* a dial that began before the latest admitted one is refused, and proves nothing */
  link_is_replaced,    /* only the latest link's requests run */
  twin_is_fenced       /* a twin ends the tenancy, since the other may not know all that the slot holds */
};

/* The device. A token is the time at which its dial began. */
byte clock, token, served, previous, previous_sent;
bit fenced;

/* The processes: 0 is the original. */
byte my_token[2], sent[2], dialling[2], verdict[2];
bit exists[2], linked[2];
#define REFUSED 255

/* Dials and requests on their way, by the time at which the dial began. */
byte shows[DIALS + 1], shows_sent[DIALS + 1], on_way[DIALS + 1], before_copy[DIALS + 1];
bit unheard[DIALS + 1], sender[DIALS + 1];

bit overtaken[2], twin_seen;
bit P1_two_processes, P8_lone_process_fenced, P5_twin_ignored;
#define check(bad, name) name = (bad); assert(!name)
byte i;                /* scratch: 0 between steps */

#define IS_LATEST(d) (shows[d] == token && (served <= shows_sent[d] || !ON(requests_counted)))
#define IS_PREVIOUS(d) (ON(previous_stays_good) && shows[d] == previous && (served == 0 || !ON(previous_until_used)) && \
  (shows_sent[d] == previous_sent || !ON(previous_is_exact)))
#define FOLLOWS(d) (!ON(token_checked) || IS_LATEST(d) || IS_PREVIOUS(d) || (AGENT && shows[d] == 0))
inline answer(dial, what) { if :: dialling[sender[dial]] == dial -> verdict[sender[dial]] = what :: else fi }

proctype Connection(byte d) {
end: do
  :: d_step { unheard[d] && !fenced -> printf("dial %d arrives, showing token %d and %d requests\n", d, shows[d], shows_sent[d]);
       unheard[d] = 0;
       if
       :: d < token && shows[d] != token && ON(late_dial_refused) -> answer(d, REFUSED)
       :: else ->
          if
          :: FOLLOWS(d) -> previous = shows[d]; previous_sent = shows_sent[d]; served = 0; token = d; answer(d, d)
          :: else -> printf("  that is a twin\n"); check(!exists[1], P8_lone_process_fenced);
             twin_seen = 1; fenced = ON(twin_is_fenced); answer(d, REFUSED)
          fi
       fi;
       shows[d] = 0; shows_sent[d] = 0 }
  :: d_step { on_way[d] && !fenced -> on_way[d]--;
       if
       :: token == d || !ON(link_is_replaced) -> printf("the device runs a request of link %d\n", d); served++;
          check(twin_seen, P5_twin_ignored);
          if
          :: exists[1] && !before_copy[d] ->
             check(overtaken[sender[d]] && my_token[sender[d]] == d, P1_two_processes);
             overtaken[1 - sender[d]] = 1
          :: else
          fi
       :: else
       fi;
       if :: before_copy[d] -> before_copy[d]-- :: else fi }
  od
}

proctype Process(bit p) {
end: do
  :: d_step { exists[p] && !linked[p] && !dialling[p] && clock < DIALS -> clock++; printf("process %d begins dial %d\n", p, clock);
       dialling[p] = clock; shows[clock] = my_token[p]; shows_sent[clock] = sent[p]; sender[clock] = p; unheard[clock] = 1 }
  :: d_step { verdict[p] && verdict[p] != REFUSED -> printf("process %d gets token %d\n", p, verdict[p]);
       if :: AGENT && my_token[p] == 0 -> overtaken[p] = 0 :: else fi;   /* a resumed agent relies on nothing earlier */
       my_token[p] = verdict[p]; sent[p] = 0; linked[p] = 1; dialling[p] = 0; verdict[p] = 0 }
  :: d_step { linked[p] && sent[p] < 2 -> printf("process %d sends a request\n", p); sent[p]++; on_way[my_token[p]]++ }
  :: d_step { linked[p] || dialling[p] -> printf("FAULT process %d gives up its link or its dial\n", p);
       linked[p] = 0; dialling[p] = 0; verdict[p] = 0 }
  :: d_step { AGENT && my_token[p] -> printf("FAULT process %d restarts\n", p);
       my_token[p] = 0; sent[p] = 0; linked[p] = 0; dialling[p] = 0; verdict[p] = 0 }
  :: d_step { p == 0 && !exists[1] -> printf("FAULT the machine is copied\n");
       exists[1] = 1; my_token[1] = my_token[0]; sent[1] = sent[0];
       for (i : 1 .. DIALS) { before_copy[i] = on_way[i] }; i = 0 }
  od
}

init {
  atomic { exists[0] = 1; run Process(0); run Process(1); for (i : 1 .. DIALS) { run Connection(i) }; i = 0 }
}
