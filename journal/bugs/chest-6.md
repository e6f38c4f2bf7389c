# chest-6: a final savepoint stops a source's output while it waits for a bridge

**Partly open.** No result is wrong.

- **Found by** the outside test of the operator's tools.
- **How it showed.** A job had a source, and a bridge with an hour's lateness. `savepoint --final` stopped the source's output within seconds and then stayed at 0 B, while `status` listed no problem.
- **Cause.** A savepoint has one logical time. It cannot lie before the present, which the source has passed, and the bridge gets there only after its lateness.
- **Fix.** `status` names the bridge, how far it has to go, and how to cancel.
- **Still open.** The source's output stops that much sooner than the bridge's. No savepoint with one time T can avoid that:
  - T cannot be before the command, since the source's output up to then has been sent, and a restored job would send it again.
  - The source cannot be answered beyond T, for the same reason.
  - The bridge cannot reach T before its lateness has passed, since a record from before T may still come in time.
- **Failed attempt.** The source's lanes were cut later than the others, by the bridge's lateness. The test then passed, and so did a restore of its job, whose two inputs never meet.
  With a union of the two, the restored job lost an event in the simulator: the source had passed it, and the union's stage was cut before it.
  Stages that meet thus need one time, or the savepoint has to keep the records between them. That is a new kind of savepoint, whose meaning changes for restores, upgrades, shared tables and `verify`. An offline savepoint already cuts each lane at its own time, and waits for no lateness.
- **Test.** `LateBridgeSavepointTest`, whose second case is expected to fail.
