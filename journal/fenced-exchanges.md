# Exchanges are fenced too

**The problem.** The design left exchanges unfenced: a record has the same identity on every replay, so a woken writer can only add repeats. Recorded
[rejections](bad-records.md) ended that. An input may succeed on a paused writer and fail on its successor, which looks through the exchange, finds nothing
and rejects it. The first writer then wakes and sends its records. The manual stated this as a limit. Simulator seed 720453 then gave a later stage one
record too many, after a writer had slept for 90 s. That this was the way is inferred from its trace.

| Option | For | Against |
|---|---|---|
| Fence the exchanges' lanes with the sinks | Fifteen lines, and no new format. It also closes the [replay check's](replay-check.md#exchanges) gap | A takeover writes a marker to each lane of each exchange that the lane feeds |
| Receivers drop what an evicted generation sent | No markers | A later stage would depend on every upstream ledger, and on when it read them |
| Fence them only before a rejection | Nothing in an ordinary takeover | Workers cannot fence, and the replay check's gap stays |

We chose the first, and built only that. A takeover already reads those lanes' ends, so it waits for no further partition.

**A lease, after all.** A writer sends to a sink only [after a recent proof that it is not fenced](forgotten-fences.md). We first left exchanges without one, since their
partitions are often quiet, and the gap took three things at once: a sleep that outlasts the brokers' memory of the fence, an input that succeeds on one worker and fails on the
next, and a send before the woken writer reads its eviction. That was a wrong guess about how rare it is. Poisoned seed 4100416, one of 500, gave a wrong join in just that way,
while a sleeping coordinator held the frontier. When `ExchangesAreFenced` came to look at every record, two of the three kinds of long sleep failed within eight seeds.

| Option, all by reasoning | Verdict |
|---|---|
| A lease for each partition, as on sinks | Two round trips before most alerts, and a search of a large partition after each lost answer. |
| Ask only on a new connection | It misses brokers that forget sooner than they tell, which is that seed. |
| Apply no input after a long gap between duty cycles | It misses batches that are already queued, and clocks that stood still. |
| **One lease for each lane that feeds exchanges, renewed at half of its term** | Chosen. |

A writer that keeps sending pays one request every 2 s for each such lane and never waits. After four quiet seconds, or on a new connection, one record waits for one request. An idle
writer pays nothing. The ledger's in-sync replicas [confirm its leader](bugs/tally-1.md), so a broker that slept beside the writer cannot give it.

We first asked every lane whose ledger the writer was reading. One that it had just joined then held up the others' records until that ledger was read, and seed 4195699 had a
healthy writer evicted for it. Such a lane has no output, and is now left out.

**Evidence.** `ExchangesAreFenced` asks the brokers at each `Fenced` record, and 2,500 new seeds passed with it. Seed 720453 came from a tree whose draws differ from
main's, and passes even at the commit before the fence. Its fault is a suspension that outlasts the brokers' memory, so the fence alone would probably not have stopped it. The markers' cost was not timed by itself. With 32 lanes in each of two exchanges it is 64 more for each evicted writer and lane,
so the loss of many workers at once has to be timed again.

## Frontiers are not always facts

The design calls a reported frontier a fact, whoever reports it. Rejections ended that too. In poisoned seed 4110145, one of 3,000, an owner got through an event and the next of
its key, neither of which sent anything to one exchange, and reported a frontier beyond both. The leader kept that, since other bins lagged. The successor failed on the first event,
found no sign of it in the exchanges, and rejected it. The second event now sent a record, but the old report had been appended meanwhile, and the receiver dropped the record as a repeat.
The manual had called this a missed sign of success, and we had not seen that it loses a record.

| Option, all by reasoning | Verdict |
|---|---|
| Report only what a mark covers | It adds a second to every later stage. |
| Put the writer's highest report in `Fenced` | The input could then never be rejected, and late reports would still have to be ignored. |
| Forget the reports at the eviction, and go on at once | A frontier that is on its way could land after the successor's scan. |
| **Forget them, and record the fence once earlier frontiers are acknowledged** | Chosen. Every frontier that counts on the old owner is then where the successor looks. |

The wait runs beside the fence's own trips. An idle aggregator may add its 100 ms of sleep, and the lane's other writers have to report again, which idle ones do each second.
Neither was timed by itself. The seed passes with only this fix applied, though the fix shifts its timing, so `AggregatorTest` and `TakeoverTest` hold the rule.

Two ways are left, and both need an input that succeeds once and then fails. A deposed leader may append what it had. And after a late handoff, an exchange that no timer feeds may have been
told of a time beyond the cut.
