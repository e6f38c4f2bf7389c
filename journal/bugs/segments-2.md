# segments-2: a lone broker never checked its indexes

- **Found by** the outside test of the fixes for logs-2 and disks-2.
- **How it showed.** After one bad bit in a `.txnindex` and a clean restart, 9 aborted records reached the sink.
- **Cause.** The check was part of `Triage`, which ran only where a log can be copied from another broker.
- **Fix.** `Triage.runAlone` has a lone broker's wrong indexes rebuilt. It sets nothing aside, and leaves alone a log whose batches have bad offsets or epochs.
- **Cost.** A lone broker reads its logs twice when it starts. That was not timed.
- **Tests.** `RunningDamageTest.aLoneBrokerRebuildsABadIndexWhenItStarts`.

## A lost segment

- **How it showed.** A lone broker started without a word, and its readers missed the segment's records.
- **Fix.** It keeps a `SegmentList` for every log. `LostSegments` has it wait while a listed segment is gone or short, until `go-on-without 0`. Kafka then writes the list anew, so no waiver is stored.
- **Why not `Segments.check`.** That infers a loss from gaps, stray indexes and epochs. A gap would stay after the command, and a kill can leave the other two on a sound log, which costs a broker with peers only a copy.
  The list drops a segment before Kafka touches its files, and counts for nothing after another release has run ([segments-3](segments-3.md)).
- **Cost.** On a lone broker, up to four more syncs when a log opens, and two for each segment that is added or removed. That was not timed. A log without a valid list is not checked.
- **Tests.** `LoneBrokerTest`, and those of `DamagedLogTest` that begin with `aLoneBroker`. The second replace a test that expected `Triage.runAlone` to throw.
- **Still open.** Without a list, the loss passes unseen. `DamagedLogTest.aLoneBrokerWithoutAListRefusesALogThatLacksASegment` shows that.

## What ended it

A log without a valid list is now checked for gaps between its segments (`Segments.gaps`), and that test passes. The earlier objection, that a gap stays after the command, no longer holds, since Kafka then writes the list.
The other two signs of `Segments.check` are still left out: `aLoneBrokerFindsNoLossAfterAnotherKafkaHasTrimmedTheLog` shows a sound log that has both. They would only add a lost first or last segment,
which is no silent loss, since a job that needs those records stops. The check costs one more reading of such a log.

## A lost folder, a lost tail, and a bad batch

- **Cause.** A list lies in its log's folder, and gives no size for the last segment. A bad batch was only logged.
- **Fix.** `SyncedEnds` takes from Kafka's recovery points and high watermarks how far each log must reach. `LostSegments` waits for one that is gone or ends before that, for any bad batch other than a torn end,
  and for a lost folder of metadata. `go-on-without 0` cuts a damaged segment at its bad batch, and keeps a copy.
- **What is no loss.** A deleted topic, a note that is older than its topic, and the unsynced tail of a topic that has turned syncing off.
- **Limit.** Kafka notes high watermarks every 5 s, so after a crash a tail that is lost within them passes. Closing that would take a second sync for each append. A job reports the loss if it had seen those records.
- **Cost.** A lone broker reads its logs once more when it starts, and one bad bit stops it until an operator answers.
- **Tests.** `SubtleDamageTest`, and `LoneBrokerTest.aBadBatchIsNamedAndGivenUpOnce`.
