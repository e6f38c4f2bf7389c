# What no code can prevent

## The problem

Several known issues had outlived every attempt on them. Each had a test that was expected to fail, which suggested that a fix was only missing. For each we looked either for a fix or for
an argument that none exists. Stating an assumption fixes nothing: the same faults do the same harm as before.

The arguments have two forms. Either two histories leave the same bytes and need different answers, or the information that an answer needs is gone.

## Two histories with the same bytes

**[K2-7](bugs/K2-7.md), an input that is logged twice.** A producer that renumbers a batch and one that sends two equal events can write the same log. Any rule is wrong for one of them.
Dropping a batch that equals a recent one would trade a rare repeat for a rare loss.

**[K2-2](bugs/K2-2.md), a loss that nobody saw.** If Kafka loses a record before Tidewater has stored any trace of it, everything is as if it had never been sent. Kafka acknowledges
before Tidewater reads, so more landmarks only narrow the gap. Closing it would take Tidewater in front of Kafka, and then its own disks would be the assumption.

**[brokers-2](bugs/brokers-2.md), two snapshots.** Let the third broker stop at T, and give the two others copies of their disks from T. That is byte for byte a power cut at T.
Waiting for an operator at every start would not help, since the operator would learn to say yes. The store is a fourth witness, so the job still reports the loss.

**[history-4](bugs/history-4.md), a late request.** Only the broker can refuse a request that is on its way, and it has been told to forget the producer. Never sending a batch twice
does not help, since a successor has to send it, and the fence is forgotten too.

**A broker's wrong clock in a bridged topic's history.** See [the bridges' remaining cases](bridge-time-remainders.md#a-brokers-wrong-clock).

**A clock that is off by more than the producers' expiry** ([expiry-1](bugs/expiry-1.md)), and **a first batch that a new partition refuses** ([lanes-1](bugs/lanes-1.md)). Both happen between a producer and a broker.
The log then equals one in which the producer had sent the record twice, or not at all.

**The rest of [K2-9](bugs/K2-9.md), output that somebody else deletes after a kill.** Two runs that had sent different last batches then leave the same ledgers, store and sinks. Whatever is sent next is a repeat in one, or leaves a gap in the other.

**Most clocks wrong together.** One right clock among wrong ones gives the same readings as one wrong clock among right ones.

## Information that is gone

**What Kafka's own cleaner removes by a wrong clock.** Tidewater turns that cleaner off where it owns the retention. A bridged topic has other readers and is not ours to change, and a compacted sink exists to be compacted.
A second reading found that the manual said "one wrong clock deletes nothing" without these exceptions. They follow from Kafka's rules, and no run has shown them.

**A bridged record's time of arrival,** once Kafka has [lost its copy](bridge-time-remainders.md#a-lost-copy).

**[K2-6](bugs/K2-6.md) and K1-25, a file that goes bad.** Bytes can go bad just after any check, so no order of checking and trimming is safe once all other copies go too. Keeping all input for ever
is a further copy, and `input-retention` can ask for it. A store that keeps an acknowledged file only in memory for longer than a restore point's interval (the rest of [K2-12](bugs/K2-12.md)) is the same case, since reading the file back does not show that.

**[K2-8](bugs/K2-8.md) and [tools-2](bugs/tools-2.md), beyond the oldest restore point.** Old output follows from state and input that have been deleted on purpose. A clone that starts first
looks like the original after a restart, so it must be allowed to delete old points too. Any bound on storage is a bound on both.

## Two that are different

**[K1-24](bugs/K1-24.md), code that is not deterministic.** Whether a program's output depends on an identity hash cannot be decided, and refusing every `HashMap` would refuse most jobs.
But half of this issue could be ended: the zone rules have a version, which the job's record now names (`ZoneRulesVersion`).

| Option | Result |
|---|---|
| Store the rules with the job, and give them to its code. | Not built. Java has one provider for each process, and old rules become wrong when a country changes its clocks. |
| Check only jobs that use a named zone. | Not built. A zone's name can come in an event, so the first use may be long after the start. |
| Refuse any worker with other rules, until the operator names the new version. | Built. It costs a command at most updates of Java. Coordinators compute no results, so they are not checked. |

During a rolling move both versions run. The replay check still stops a bin whose output differs.

**[K1-37](bugs/K1-37.md), two owners in one millisecond.** An owner can die between two outputs of one millisecond, and somebody has to send the rest. So logical time is a millisecond and a place in it.
The ledger always had the place, as each sink's next ordinal, and `owners --history --bins` now prints it. A single number would not do, since a killed owner can be further on in one sink than in another.

## A wrong claim

We had argued in the same way that an empty disk beside an old one could not be handled. That argument assumed that one empty disk must heal unattended, which was a choice and no law.
It [now waits](bugs/brokers-2.md#what-ended-it). [appends-3](bugs/appends-3.md) also leaves no trace in the log, but the brokers that can cause it can be recognised.

## What is still detected

| Id | What happens | Test |
|---|---|---|
| K2-7 | Both records are read, and `dropRepeats` passes one. | `RenumberedBatchTest`, `DropRepeatsTest.stateFollowsTheIdsOfOneInterval` |
| K2-2 | A loss behind any stored landmark is reported. | `AcceptedLossTest.aLossAfterAStoredLandmarkIsReportedThoughEveryProcessHasEnded` |
| brokers-2 | The brokers start, and the job reports the loss: 1,049 of 2,066 records in one run. | `two-snapshots` in `testing/fault-scripts/brokers` |
| history-4 | The copy is exact, and `verify` names it. | `ForgetfulBrokerTest.aLateRequestLandsAsAnExactRepeatIfTheExpiryIsLoweredWhileItIsUnderWay`, `VerifierTest.namesADoubledOutput` |
| K2-6 | The bin is not loaded, and the file is named. | `RepairTest.bytesThatGoBadAfterTheirCheckAreNeverLoadedAndTheirFileIsNamed`, `DamagedStoreTest` |
| K2-8 | The gap is listed. | `RollbackTest.outputThatIsOlderThanEveryPointIsListedAsAGap` |
| tools-2 | The original stops, and `accept-loss` refuses. | `ClonedClusterTest.theOriginalNeverGoesOnWithTheStateOfACloneThatHasOutlastedItsPoints` |
| K1-24 | Other zone rules are refused, and other output stops its bin. | `AmendmentsTest`, `ReplayCheckTest` |
| K1-37 | The tenures tile the millisecond's places. | `SplitMillisecondTest` |
