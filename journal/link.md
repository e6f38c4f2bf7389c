# The link between writers and coordinators

## Problem

Frontier reports travel from every writer to the leader, so the link is on the path of every alert. At full size that
is 1,000 writers with up to 100 small reports a second each, and the leader should stay under one core. A writer's
event loop must never wait for it, and it must be able to run over TLS.

## Options

Only the last was built. The case against the others is reasoning.

- **Kafka.** It needs no new port, but adds a replicated append to a path that already has four.
- **A virtual thread for each blocking socket.** The shortest code, with TLS for free, but each message costs a wake-up.
- **A selector of our own.** As cheap as the next, but TLS would mean driving `SSLEngine` by hand.
- **Netty, one thread at each end.** Framing, TLS, idle timers and a bound on unsent bytes are library calls.

## Measured

One JVM on loopback, no TLS: 1,000 connections, each sending 100 reports a second with two frontiers in each, for five
rounds of 400,000. The 32-core machine was overloaded by other work (load average about 100), so only CPU time means
much, and latency was not measured. The figure is the CPU time of the coordinator's link thread, JSON parsing included.

| | First round | Later rounds | Connections that ended unanswered |
|---|---|---|---|
| Writers send as soon as they have connected | 8.2 µs a report | 2.8 to 3.8 µs | 1,169 |
| Writers send once the coordinator has answered | 7.4 µs | 2.8 to 4.9 µs | 0 |

That is 0.3 to 0.5 of a core at 100,000 reports a second, before the coordinator does anything with them.

## What failed

At first a writer sent from the moment its socket was open, and a cold start of 1,000 writers broke connections by the
thousand. The likely cause is that the cold thread spent its time on the backlog of those it had accepted, and left the
others unanswered until their four seconds of silence ran out. Now a writer waits for the answer to its hello. Each
row is one run.
