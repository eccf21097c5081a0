# Serving HTTP beside a heartbeat

An agent that misses 3 s of beats gets its host fenced, 1,024 agents may share a machine, and the HTTP port needs no key. So
the server must be small, and no client may be able to hold up the daemon.

| Option | Verdict |
|---|---|
| prometheus-cpp's own server, or cpp-httplib's | Both tie a thread to each connection. With few threads, a few idle connections shut Prometheus out. With many, 1,024 agents make thousands. Not built |
| On the daemon's own loop | No thread, but drawing the map of a large pool would run between two polls. Not built |
| One low-priority thread with a loop of its own, and cpp-httplib only to parse and print | Built first. It took a subclass of the library's server over a fake stream, our own reading and writing of sockets, and stripping every header, because a short `Range` could cost seconds |
| The same thread, turning libmicrohttpd's own server through its epoll descriptor | Chosen. The library parses, bounds each request's memory, times out and writes. We only accept connections, and close the oldest idle one when there are 32 |

The thread is a client like any other: it reads the devices over its own connections, and asks workers through the agent's
socket. The little that it needs from the daemon's loop is copied under a lock that the loop only ever tries.

An idle agent has 2 threads and 1.7 MiB of private memory. A page of an 8 TiB pool that is 6% full takes 25 to 36 ms and is
120 kB (load average 160 on 32 cores).

## What was wrong at first

- **We believed that cpp-httplib fails past descriptor 1,023.** Debian builds it with `poll`, so it does not. Its thread for each connection
  is the real objection.
- **An agent was ready with its device dead.** It reported whether it was attached, and nothing ends an attachment but an
  answer from the device. The test of the probes found it. Readiness now needs a beat answered in the last 3 s.
- **The map disagreed with the totals.** In the first picture of a storm, 2 TiB awaited a sweep and no cell showed it. The
  machine was busy, so the limit of a tenth of the time had spaced out the readings of the table. The map now says when it
  was read.

## The timeline

The log has every fence and rejection, but a manager would have to follow it on every device. The head records have only each host's last
fence and a count of rejections, but a manager already polls them ten times a second. The timeline is the difference between
polls. It costs the devices nothing, and cannot say who was rejected.
