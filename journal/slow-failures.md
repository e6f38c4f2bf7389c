# Failures that take days

**Problem.** A simulated run lasts seconds, and a chaos run minutes. Neither shows what only grows, or only expires. So
the paths of an event, a move and a takeover were read with one question: what if this runs, or idles, for a month? All
of these were found by reading, and each has a test.

| Found | What would have happened | Fix |
|---|---|---|
| An idle bin took no checkpoint, so it kept its old offsets in the sinks. | Any later record there, such as another writer's fence, expires after 7 days. The next takeover could not scan, and the bin would stop for good. | Idle bins are checkpointed once a minute. That also makes an idle cluster notice an absent store. |
| A standby keeps its first pin, and lanes were trimmed only to the oldest pin. | With standbys, no input was ever deleted. | A pin holds input for an hour. A standby that then cannot load its pin is dropped, and follows anew. |
| `owners` read every ledger from its start. | A busy writer adds 17,280 records a day to each of its lanes' ledgers (arithmetic). | Present owners come from the leader's folded ledgers. `--history` still reads everything. |
| Reading a job's version created the store if it was missing. | A worker with an empty mount point would have published checkpoints that nobody else could read. | It only attaches. |

**A wrong first attempt.** A pin's age was first taken from logical time: the current checkpoint's less the pinned
one's. That needs no memory in the coordinator. But the empty checkpoint has time 0, and an idle lane's has an old one,
so a pin could be an hour old when it was made. The simulator failed 20 of its first 181 seeds. Now the coordinator
counts from when it first saw the pin, so a restart only delays trimming.

**Not fixed.** A job that is stopped for longer than its sinks' retention cannot scan either. A last checkpoint at
`down` would cover a planned stop, but not a crash (reasoning). [A later entry](long-stops.md) covers both.

## Where the engine and the reference differed

Reading the two side by side showed that the reference rejects an input that gives an empty new key or emits null,
while the engine passed both on. No simulated job does either. The engine now rejects them too.

## Does the simulator reach events that pass timers?

Yes. `sim/mutate 600 4` caught each of these removals:

| Rule removed | First seed to fail | Caught by |
|---|---|---|
| An event passes no timer of its own key | 5 | `OutputEqualsReference` |
| An event passes no timer that shares a channel with it | 5 | `OutputHasNoGapOrRepeat` |
| A reject passes no timer | 524 | `OutputEqualsReference` |
| The output of a timer that runs early waits for its turn | 30 | `OutputHasNoGapOrRepeat` |
| A timer that has run early does not run again | 4 | `OutputEqualsReference` |
| A timed channel's frontier waits for the timers that events have passed | 3 | `Progress` |
| A bin is captured only when no timer has been passed | 12 | `OutputEqualsReference` |
| A timer's output has the offset of the record that made it due | 287 | `OutputHasNoGapOrRepeat` |

The probe that pauses all but one worker sent input for only half a second, so it would have passed a worker that
needs a coordinator's lease (reasoning). It now sends again 16 s after the pause, and seed 2 catches a lease of 10 s.
