# segments-2: a lone broker never checked its indexes

- **Found by** the outside test of the fixes for logs-2 and disks-2.
- **How it showed.** After one bad bit in a `.txnindex` and a clean restart, 9 aborted records reached the sink.
- **Cause.** The check was part of `Triage`, which ran only where a log can be copied from another broker.
- **Fix.** `Triage.runAlone` has a lone broker's wrong indexes rebuilt. It sets nothing aside, and leaves alone a log whose batches have bad offsets or epochs.
- **Cost.** A lone broker reads its logs twice when it starts. That was not timed.
- **Tests.** `RunningDamageTest.aLoneBrokerRebuildsABadIndexWhenItStarts`.
- **Still open.** A lone broker does not notice a lost segment. No fix was tried. It could refuse to start where `Segments.check` fails, but then needs a command to go on. `DamagedLogTest.aLoneBrokerRefusesALogThatLacksASegment` is expected to fail.
