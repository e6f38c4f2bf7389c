# brokers-2: disks that were mounted again passed as current

- **Found by** the outside test of the brokers. brokers-3, K2-3 and K2-4 have the same cause.
- **How it showed.** Two brokers went on without the third, from disks that were old (3,000 records lost) or lacked a folder (67 to 412). Two unmounted disks were taken for lost ones.
- **Cause.** The brokers guessed that a disk was current, from an inode and from the times at which they had stopped. And an empty folder counted as an answer.
- **Fix.** `Witnesses` has the rule. Every replica must answer. One disk that is known to be bad heals, but two wait, since they may be unmounted. A disk is known to be bad if any of its folders is
  empty, if it has lost a log, or if it is a controller's and ends before that broker's latest registration. It stays so, through formatting and restarts, until its broker is in sync.
  `go-on-without` ends a wait. It is kept in memory alone, so that it is not there at the next failed mount.
  A broker that joins also forgets a clean shutdown, and takes a partition that it seems to lead itself for one with no leader.
- **Not done.** Letting two brokers vouch for each other in any form: [an old disk can look exactly like a current one](../broker-disks.md).
- **Cost.** With one broker away, a restart of another stops Kafka until the first is back or the command is given. So does a restart of all, with any number of brokers.
  Each broker that joins checks its logs' last segments. `tidewater-caught-up` and `REPORT` have new contents.
- **Tests.** `ColdStartTest`, `CatchUpTest` and `LostDiskTest`. The scripts for brokers-2 and K2-4 now expect the wait for two empty disks, and lose nothing.

## Two bad disks beside a lagging third

An old disk passed as current if its broker had not restarted since the copy. Beside an empty disk and a third that lagged, that looked like one bad disk, and healed to the old log.

- **Fix.** Two controllers run until a cluster stops, so two disks must have the latest metadata, within 5 s or ten records. If only one has, the brokers wait (`Witnesses.demandSecond`).
- **Cost.** If the third broker was away, and then one of the others loses its disk, a start without a quorum takes `go-on-without`. It used to heal. The control of K2-4's script expects that, and now fails by this wait. The disks cannot show that the lagging one is the only old one.
- **Tests.** `ColdStartTest.twoBadDisksBesideALaggingThirdWait` and `LostDiskTest.anOldDiskAndAnEmptyOneWaitBesideALaggingThird`.

## An old disk that joins a running quorum

That rule does not apply while a quorum runs, so an old disk joined unseen, and counted as a witness if a second disk was lost before it had caught up.

- **Fix.** The leader remembers how far each controller has fetched, and a controller syncs before it fetches on. A disk that ends before that is marked as old.
- **Cost.** If a second disk is lost before the marked one is in sync, a partition with no leader waits.
- **Test.** `LostDiskTest.aDiskThatIsOlderThanTheLeaderRemembersIsMarkedAndHeals`.

## Still open

Records are lost if two brokers get bad disks, and the two latest of the three disks are from the same moment. Say C stops at time T, A gets a copy from T, and B an empty disk.
Every byte is then as after a power cut at T that destroyed B's disk, which must heal. With a copy from T on B too, it is as after a plain power cut. No rule on the disks can tell these apart, short of waiting at every start.
`CatchUpTest.anOldDiskAndAnEmptyOneLoseNothingBesideALaggingThird` has that state, and is expected to fail.

An old disk also still joins unseen if there has been an election since its broker stopped, as when that broker led, or if the copy is from after its last fetch.
`CatchUpTest.anOldDiskThatHasJoinedAQuorumIsNoWitnessUntilItHasCaughtUp` puts the first state to the rules, and is expected to fail. It was not run on brokers.

No rule closes that wholly. Say C lags, A is killed at T and rejoins, and B loses its disk. That must heal from A. Now let A acknowledge one more record with B just after T, before its next fetch or heartbeat,
and come back on a copy from T. Only B knew the difference. Two rules were considered, and not built:

- **Mark every disk that joins until it is in sync.** It loses nothing, but in the first history one empty disk beside two whole ones no longer heals.
- **Mark a disk that ends long before its broker was fenced.** It would catch older copies after an election. But fencing is late after any election or stop of the cluster, so it would also mark whole disks.

## What ended it

Both open cases rested on the premise that one bad disk *must* heal unattended. That was given up: where there is no leader, any disk that is known to be bad now waits for `go-on-without`.
Both tests of `CatchUpTest` now demand the wait, and then the whole log once the right disk is back. The price is one command after a full stop with a replaced or damaged disk, and for every such disk in a cluster of two.
On real brokers, `old-and-empty-disks` in `testing/fault-scripts/brokers` lost 1,006 of 2,074 records with 0.4.0, and none of 2,485 now.
A wait now names all the bad disks at once, since an operator who is told of only one might give it up too lightly.

Two disks that both go back unseen remain, as [an assumption](../fault-model.md).

## An old disk after an election

- **Cause.** Only the leader knew how far each controller had fetched, and a new leader begins with nothing.
- **Fix.** Every controller asks the leader for that once a second (`LastSeen`), and writes it to its disk when one of them stands still. A broker that joins a quorum asks all of them.
  Only committed records count, so a sound disk is never marked for a tail that it has cut.
- **Undone.** A start without a quorum first asked too. `old-and-empty-disks` then waited for an operator over one old disk, which such a start heals by comparing every log.
- **Cost.** Three small requests a second from each controller, and one synced file when a controller goes away.
- **Tests.** `LostDiskTest.aFormerLeadersOldDiskIsMarkedAfterTheElectionAndHeals` and `LastSeenTest`.

## An old disk of a broker that is no controller

- **Cause.** Kafka does not sync such a broker's copy of the metadata, so a short one proved nothing, and the broker was exempt from every rule.
- **Fix.** Each controller asks those brokers once a second to sync their copies and say where they end. `LastSeen` remembers that as it does for controllers, and a disk that ends earlier is marked as old.
  A broker answers only once it has been admitted, so an old disk cannot lower the mark before it is judged. One of an earlier release does not answer, and stays exempt.
- **Not chosen.** Judging it by its registration would mark a sound disk after a power cut.
- **Cost.** Three small requests and syncs a second for each broker beyond the third.
- **Test.** `LostDiskTest.theOldDiskOfABrokerThatIsNoControllerIsMarkedAndHeals`.

## What no rule can see

The argument about two snapshots was checked again, and it holds only if no other disk is later. Let C stop at T, let A and B acknowledge a record, and give both their disks of T.
Every disk is then as after a power cut at T, so a program does the same in both histories. It either loses that record or never starts unattended after a power cut.
If C ran on for over five seconds, the brokers wait. Likewise a copy from just before a broker's end passes as current, which loses a record only if the other disk that acknowledged it also goes back unseen.

## A full restart with old disks on brokers that are no controllers

A reader of the code suspected that these pass for current, since a start without a quorum judges only the controllers' disks. They do not: such a broker waits for a quorum, and is judged when it joins.
In one run, five brokers were killed, and the only two that had a record came back on older disks. Both disks were named as old, and the brokers waited.
