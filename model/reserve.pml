/* A reserve: one worker, one rival and 2 blocks. Run it with check.py.
 *
 * The worker refills its reserve by CAS, takes from it with no request, writes what it has taken, and releases it. The
 * reserve may shrink or close at any moment, also under a refill. The worker's host may be fenced, which the worker
 * learns only later, and it then rejoins. core.pml shows that a fence is a barrier and that a lost reply is resolved,
 * so here each of those is one step. A take needs a lease, which only a live incarnation can renew.
 */
#ifndef OPS
#define OPS 5          /* refills, and the rival's claims */
#endif
#ifndef OFF
#define OFF nothing    /* the one rule that is switched off */
#endif
#define ON(rule) (OFF != rule)

mtype = {
  nothing,
  enters_when_won,     /* a block enters the reserve only once its CAS has been answered, and has won */
  leaves_once,         /* a take removes its blocks from the reserve */
  shrink_removes,      /* ... and so does a shrink, before it sends their release */
  release_via_table,   /* a released block is freed in the table, and never goes straight back to the reserve */
  taken_keeps_tenancy, /* what is taken belongs to the incarnation that claimed it, not to the current one */
  sweep_awaits_lease,  /* a fenced incarnation's blocks are swept only once its lease has ended */
  late_refill_freed    /* a refill that wins after the reserve has closed is given back */
};

/* A word is its owner. The worker's incarnations are 1 and 2. */
#define FREE 0
#define RIVAL 3
byte tab[2];
bit written[2];        /* since the block was last free */
byte fenced_through, incarnation = 1, ops = OPS;

/* For each block, 0 or the incarnation under which the worker has it there. */
byte refilling[2], won[2], in_reserve[2], taken[2], releasing[2];
bit rival_has[2], closed;
bit leased[3];         /* by incarnation */

bit P1_two_holders, P2_live_claim_lost, P5_leak, P6_old_bytes;
#define check(bad, name) name = (bad); assert(!name)
#define LIVE(i) ((i) > fenced_through)
#define MINE(b) (refilling[b] || won[b] || in_reserve[b] || taken[b] || releasing[b])

inline free(b) { printf("  block %d is freed\n", b); tab[b] = FREE; written[b] = 0 }

proctype Block(bit b) {
end: do
  :: d_step { ops && !closed && !MINE(b) -> printf("the reserve sends a refill for %d\n", b); ops--;
       refilling[b] = incarnation; if :: !ON(enters_when_won) -> in_reserve[b] = incarnation :: else fi }
  :: d_step { refilling[b] ->
       if :: tab[b] == FREE && LIVE(refilling[b]) -> tab[b] = refilling[b]; won[b] = refilling[b] :: else fi;
       printf("the refill for %d leaves it with %d\n", b, tab[b]); refilling[b] = 0 }
  :: d_step { won[b] ->
       if
       :: !closed -> in_reserve[b] = won[b]
       :: closed && ON(late_refill_freed) -> releasing[b] = won[b]
       :: else
       fi; won[b] = 0 }
  :: d_step { leased[in_reserve[b]] && (in_reserve[b] == incarnation || !ON(taken_keeps_tenancy)) ->
       printf("the program takes %d\n", b);
       check(taken[b] || rival_has[b], P1_two_holders);
       check(written[b], P6_old_bytes);
       taken[b] = incarnation; if :: ON(leaves_once) -> in_reserve[b] = 0 :: else fi }
  :: d_step { LIVE(taken[b]) && (!written[b] || tab[b] != taken[b]) -> printf("the program writes %d\n", b);
       check(tab[b] != taken[b], P2_live_claim_lost); written[b] = 1 }
  :: d_step { taken[b] -> printf("the program releases %d\n", b);
       if :: ON(release_via_table) -> releasing[b] = taken[b] :: else -> in_reserve[b] = taken[b] fi; taken[b] = 0 }
  :: d_step { in_reserve[b] && !releasing[b] -> printf("the reserve gives up %d\n", b);
       releasing[b] = in_reserve[b]; if :: ON(shrink_removes) -> in_reserve[b] = 0 :: else fi }
  :: d_step { releasing[b] -> if :: LIVE(releasing[b]) && tab[b] == releasing[b] -> free(b) :: else fi; releasing[b] = 0 }

  :: d_step { ops && tab[b] == FREE -> printf("the rival claims and writes %d\n", b); ops--;
       check(LIVE(taken[b]), P1_two_holders); tab[b] = RIVAL; rival_has[b] = 1; written[b] = 1 }
  :: d_step { rival_has[b] -> rival_has[b] = 0; free(b) }
  :: d_step { tab[b] != FREE && !LIVE(tab[b]) && !(leased[tab[b]] && ON(sweep_awaits_lease)) -> free(b) }   /* the sweep */
  od
}

proctype Events() {
end: do
  :: d_step { fenced_through == 0 -> printf("FAULT the host is fenced\n"); fenced_through = 1 }
  :: d_step { !LIVE(incarnation) -> printf("the worker learns of it, and rejoins\n"); incarnation++ }
  :: d_step { !closed && LIVE(incarnation) && !leased[incarnation] -> printf("the worker gets a lease\n"); leased[incarnation] = 1 }
  :: d_step { leased[1] -> printf("the first incarnation's lease ends\n"); leased[1] = 0 }
  :: d_step { !closed -> printf("the reserve closes\n"); closed = 1 }
  od
}

init {
  atomic { run Block(0); run Block(1); run Events() }
  d_step { timeout -> check(tab[0] != FREE || tab[1] != FREE, P5_leak) }   /* nothing is left to do */
}
