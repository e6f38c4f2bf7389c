# clocks-2: brokers did not start after one's clock was set right

- **Found by** [the outside check](../all-faults.md), with seed 93001 and the default partitioning. The fix of [clocks-3](clocks-3.md) has since replaced the restart that is described here.
- **How it showed.** All brokers were starting. Broker 0's clock was eight days ahead, and was set right within a second of its controller's start. From then on it voted for broker 1 but never fetched, through 144 elections in five minutes.
  Broker 2 saw later metadata on one disk only, and misleadingly advised `go-on-without 0 2`. The first guess, that the rule for comparing disks was at fault, was wrong.
- **Cause.** Kafka measures its backoffs by the wall clock, so one that begins before such a step lasts for eight days. When the clock was put ahead again by hand, all three brokers ran within 8 s.
  Both `RequestManager` and `ClusterConnectionStates` have such a wait, and which of them held this broker is not known.
- **It was wider than that.** A broker seemed well after such a step, but when another was then killed, the two left elected no leader. Which of Kafka's timers held it was not traced.
- **Fix.** A broker whose clock is over 10 s behind what it once showed replaces its own process, as a worker does. To the cluster that is a crash, so it rests on no shutdown that has the same waits.
  `ClockStep` has it wait until all are in sync, or until it is out of sync itself or its metadata has stopped growing. The other controllers must answer, with sound disks. Higher ids wait longer, in case all clocks step at once.
  A waiting broker no longer advises `go-on-without` for one that runs.
- **Cost.** Each such step costs one broker's restart, even if none of its waits was affected. While the clock is steady, a broker only reads it once a second.

| Option | Result |
|---|---|
| No change | Failed at the first kill: the killed broker still waited for an election after 90 s. That was an earlier form of the script, which started it again at once. |
| Patch both classes (497fd05b) | Its unit tests passed. It was taken out, because Tidewater's brokers get no new patches of Kafka's classes. |
| A `Time` that never goes back | Not built. It would keep the broker's timestamps ahead for good. |
| Restart only once it is left out | Passed the earlier script, with three restarts in three turns. It failed the present one in its second turn: 90 s after the kill, the dead broker still counted as in sync. By then a restart cannot help. |
| Restart as soon as it can be spared | Chosen. All four turns passed, and a killed broker was dropped in 2 to 5 s. |

Each was one run of `testing/outside-check/clocks-set-right.py`, with three brokers and no load, on four busy cores. All were in sync 29 to 34 s after one clock's step, and 45 s after all three.
There were five restarts for six steps, so the script probably ended before the last broker's turn.

**Under load.** `all-faults.py` ran three times with the fix, at 400 events a second on four starved cores. Every output was right, and two runs failed otherwise.

| Seed | Faults beside clocks and spoilt disks | Outputs | Own restarts | Result |
|---|---|---|---|---|
| 99101 | One crash at a time | 154,203 | 0 | Every promise was kept. One broker did not restart in the 98 s after its step, probably because the others were refilling their disks in turn. |
| 93001 | Two crashes at a time, and all disks put back | 449,827 | 0 | **Failed** with "a broker stayed behind for two minutes". That broker marked itself as caught up after 58 s. The script's condition also needs a running job, and the cause was not traced. |
| 99102 | None | 230,413 | 2 | It recovered, but **`MOVES_END` failed** for 40 bins of one demotion. The leader's log had wrong numbers for 32, which is fixed. The other 8 were released 719 ms after its line, while a broker was down, and the check allows 500. |

A first try of 99102 ended before any fault, since its brokers started too slowly for `create`.

**Seed 96004** of [the outside check](../release-check-0.5.0.md) is not explained by this. Its clocks had been behind, and the step forward that set them right ends such waits.

**Tests.** `ClockStepTest`, `ColdStartTest.aBrokerThatRunsAndDoesNotFetchIsNotToBeGivenUp`, and that script.
