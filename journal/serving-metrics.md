# Serving HTTP beside a heartbeat

An agent that misses 3 s of beats gets its host fenced, 1,024 agents may share a machine, and the HTTP port needs no key. So
the server must be small, and no client may be able to hold up the daemon.

| Option | Verdict |
|---|---|
| prometheus-cpp's own server, or cpp-httplib's | Both tie a thread to each connection. With few threads, a few idle connections shut Prometheus out. With many, 1,024 agents make thousands. Not built |
| On the daemon's own loop | No thread, but drawing the map of a large pool would run between two polls. Not built |
| One low-priority thread with a loop of its own, and cpp-httplib only to parse and print | Chosen |

The thread is a client like any other: it reads the devices over its own connections, and asks workers through the agent's
socket. The little that it needs from the daemon's loop is copied under a lock that the loop only ever tries.

An idle agent has 2 threads and 1.3 MiB of private memory. A page of an 8 TiB pool that is 6% full takes 25 to 36 ms and is
120 kB (load average 160 on 32 cores).

## What was wrong at first

- **An agent was ready with its device dead.** It reported whether it was attached, and nothing ends an attachment but an
  answer from the device. The test of the probes found it. Readiness now needs a beat answered in the last 3 s.
- **The map disagreed with the totals.** In the first picture of a storm, 2 TiB awaited a sweep and no cell showed it. The
  machine was busy, so the limit of a tenth of the time had spaced out the readings of the table. The map now says when it
  was read.

## The timeline

The log has every fence and rejection, but it lies on the devices' machines. The head records have only each host's last
fence and a count of rejections, but a manager already polls them ten times a second. The timeline is the difference between
polls. It costs the devices nothing, and cannot say who was rejected.

## The leak check and loopback

The port needs no key, so `init` puts it on loopback, where a manager on another machine cannot ask for `/holdings`. That is
still so: `TenureLeakCheckIncomplete` reports it, and `tenure check --head` on a host works. None of these was built:

| Option | Why not |
|---|---|
| Open the agents' port by default | Anyone could read who holds what, and each request stops a worker's claims while it lists them |
| Authenticate `/holdings` with the keys that exist | A manager and an agent share none. Only a device can derive both, by design |
| A new key for each head, derived from the managers' key | The best candidate. It needs another key file, which `host replace` must revoke and existing hosts lack; a second listener, so that `/metrics` stays private; a sealed exchange that resists replay; and host names that resolve. Today a host listens on no network port |
| Pass the lists through the device | The hardware has no such mailbox, and one worker's list can be 440 kB |
| Each agent checks its own host, and exports the result | Few lines, but each reads the whole table: 512 GiB a round at the limits. See [finding leaks](finding-leaks.md) |
