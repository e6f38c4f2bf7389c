# inflow-3: a shared table with a longer delay than another lost changes to compaction

- **Found by** the outside test of clients and connectors.
- **How it showed.** A job had shared tables with delays of 5 s and 40 s. Kafka compacted two prompt changes of the second before their time, and after a change of leader they never took effect. A few megabytes of other changes did the same with no fault.
- **Cause.** All tables are settled to one time, and a feed took only what was due by then. The longer table's changes waited in their topic for the difference of the delays.
- **Fix.** Such a table reads ahead. Its changes go into the table log at once as `Prospect`s, which only the next leader heeds, and are written again when their time comes.
- **Second fix.** A table that was loaded anew stopped reading ahead until that load took effect, so compaction could take the changes after it. The load is now a prospect too, made of its differences from the rows before. See also [closing-2](closing-2.md).
- **Weighed.**
  - Reading ahead in memory alone does not outlast the leader.
  - Raising the topic's `min.compaction.lag.ms` needs a right that no job has for its input.
  - Giving each table its own settled time changes every reader of the log, and savepoints.
- **Cost.** Those changes are written at least twice. A job whose tables have one delay writes what it wrote before.
- **What it leaves.** Beyond 32 MiB of waiting changes, the rest waits in the topic as before. So do the changes that `set-time-back` finds waiting, until they have been read again.
- **Test.** `TwoDelaysTest`. Its case `andOneBehindMany` has 36 MiB of waiting changes, and is expected to fail.
- **Weighed again in 0.7.0.** Waiting for `accept-gap` cannot bring the value back, and the load that follows consent would make all waiting changes count early. So the job still goes on, as it does for a value that is compacted during a stop.
- **Refused in 0.7.0.** A job may not raise that lag, but its operator can. So a new job is refused unless each longer table's topic is uncompacted, or has a lag of its delay. A restore is refused only if it changes the tables or their delays, so that no backup is kept from opening.
  On Tidewater's own brokers, a topic that is made for such a table gets the lag. This also refuses jobs that would never have 32 MiB waiting, for the price of one setting. It leaves older jobs, and a lag that is lowered later. `JobRestoreTest` has the cases.
