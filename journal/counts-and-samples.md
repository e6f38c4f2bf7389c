# Counts are state, and load is sampled

In 0.4.0, 628 rejected records and a key with a fifth of the traffic showed nowhere, and a scraper needed the token that can read state.

## Counts

| Option | Verdict |
|---|---|
| Count in the worker's memory when an owner commits | Not built. A takeover replays inputs, and one with no output cannot be told from a new one. |
| Have the leader read the rejects topic | Not built. It costs as much as the rejects, ends with their retention, and does nothing for a job's counters. |
| Keep them in each bin's checkpoint | Chosen. Moves, replays, standbys and going back need no rule of their own. |

Owners report one sum for each lane, with the bins that it covers. Counting begins with rules 5, since those have one logical time on every copy, while each copy hears of format 5 at a moment of its own.
On real processes, with a worker killed among 30,011 records, all four kinds of reject and both counters were exact.

## Load

Each thread times about 256 of its inputs a second. A fixed fraction would say nothing at low rates, and a sketch of all keys would cost every event a hash lookup. Neither was built.
An interrupted sample would count thousands of times over, so the samples only divide the time that the thread's account has measured.
A key with 20% of 600 events a second was shown at 20% and 123 a second.

## The cost

The aim was 2% of an event. **That has not been shown, and the best estimate is about 3%.** These are thread CPU times from `experiments/event-cost`, with sampling turned on by hand, on a machine with a load near 100.
An event took 1,360 to 1,830 ns.

| Comparison | Change in each run |
|---|---|
| With against without, where the build with them ran second | -4.9%, -2.2%, +0.2%, +2.8%, +1.4% |
| The same, where it ran first | +3.7%, +8.0%, +13.6%, +2.4%, +6.4% |
| Two copies of one build, the second against the first | -1.7%, -3.4%, -5.3% |
| Sampling on against off in one process, about ten times as dense as on a busy thread | +26, +1, +11 ns |

So the harness favours its second build by about 3.5%, and both orders must be run. Allocation was 464 to 600 bytes with no pattern by build.
The samples themselves cost about 0.1%. The rest may be the two tests at each operator, or what they do to inlining, which was not traced.
A second chain of operators for sampled inputs alone would remove those tests, and was not tried. The meters' work outside the event's path was not timed.

## The read-only token

It is an HMAC of the cluster's token, so it needs no setting or file, but cannot be revoked alone. A spare coordinator passes its calls on with the same token, or the leader would answer in full.
Problems are free text that can quote keys, so all of their texts are withheld.

## What failed

The simulator passed a build whose workers stopped at once, since `WarmUp` had no sample of a `Double`. `WarmUpTest` has to run after any change to a message.

## How exact the figures are in 0.5.0

The figures are estimates for the last ten seconds, from about 250 inputs a second on each thread. A key is listed once it has 16 of those samples, which on a busy thread takes a little under 1% of its inputs.
Only its first 128 bytes are shown, in hexadecimal if they are not printable text. Bins' events are counted exactly, over about three seconds. Standbys' work is left out.

- While a bin is being taken over, the figures of its lane stand still. A new leader leaves a stage out until it has heard of all the stage's bins.
- If a leader starts during a replay, a counter whose inputs have no output can be too low until the replay ends.
- When a job goes back to a restore point, its counts go back with it.
- A job that starts from a savepoint counts from zero. One that comes from a release before 0.5.0 counts from when it gets that release's rules.
