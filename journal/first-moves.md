# The first move

**The aim was a first handoff as quiet as the tenth. It is missed.** One of its costs is gone, and two remain.

## The problem

In 0.4.0 the first handoff of a bin with all of the traffic raised its second's p99 4.7 and 7.1 times, and later ones 1.4 times.
`experiments/move-latency/handoffs` hands such a bin to and fro at 10,000 events/s, and logs what each JVM loads and deoptimises. It checks no output.

| Suspect | In the first handoff | In most later ones |
|---|---|---|
| Classes loaded, most of them lambdas, at about 0.5 ms each | 25 to 36 in the old owner, and 67 to 138 in the new one. Most come while output waits. | Under 30 |
| Traps, in which compiled code meets a branch that it had left out | 30 to 75 in each, all over the duty cycle | Under 12 |
| The leader's planning | 250 classes and 100 ms of processor time. No event waits for it, unless they share cores. | Under 25 ms |
| The brokers | One trap between them | |

Connections were not suspects, since a standby opens them beforehand.

## What was tried

| Option | Outcome |
|---|---|
| **A short drill at start-up.** Two writers move and take over the bins of a tiny job, on a log in memory. | Chosen. In the best runs each owner then loads 0 to 3 classes in that second, and in the worst 30. It takes 22 events, too few to shape a profile. |
| A long drill, of 200 moves and 1,822 events, so that profiles have the rare branches | One run had 25 and 29 traps. The Kafka client's stay, since the drill does not use it. It took 9 s on a busy machine, and would put its own types into the profiles of an event's path. |
| No traps, with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, and the short drill | One run had 1 and 5 traps, and still a p99 of 49 ms against 22 to 37 later. That showed a class that the drill does not reach: encoding a standby's first frontier report took 7 ms. It is now loaded at the start. The flags [cost 15%](move-latency.md) of the processor, and were not tried again. |
| The JDK's cache of linked classes and profiles | Not built. It needs a training run for each JDK. |

The drill takes 1.4 s of processor time in a JVM that has done nothing else. Much of that is loading what a worker needs anyway, and it runs while the worker waits for Kafka.
Its net cost at the start was not timed alone. The owner's loop ran for 207, 193 and 197 ms of a steady second with it, and for 216, 194 and 183 without.

## Results

Each cell has the scores' p99 in ms: in the five seconds before, in the second of the first handoff, and in that of the second handoff. Old and new took turns.

| | Without the drill | With it |
|---|---|---|
| Eight processors of a quiet machine, 12 s after the load began. The frontier report was still cold. | 26, 52, 24; 36, 56, 21 | 28, 43, 27; 34, 62, 22; 26, 45, 25 |
| Four processors of a machine with a load of 60 to 260, after 36 s | 39, 146, 28; 35, 129, 60; 39, 136, 47 | 54, 138, 48; 33, 82, 33; 37, 128, 47 |

**So the gain in latency is within the noise,** and the first handoff still costs two to three times what the second does. We had guessed that loading was most of it, because it fills the log of that moment.
In both set-ups brokers, load and compilers shared the cores, and the first was still warming up. The new owner's compilers run for 200 to 700 ms more in that second, which may matter less where cores are free.
`bench M2-1g` and a dense drain were not run.

What is left to try is a duty cycle that the optimising compiler leaves alone, with only an event's path compiled by it.
