# crate-7: the consumers' rule dropped right records after a restore by 0.5.0

- **Found by** the outside test of formats and clients.
- **How it showed.** A job accepted a loss and was restored, both under 0.5.0. A consumer that had kept the first job's counts and followed the manual dropped 54 of 171 right records, in two runs of two.
- **Cause.** Both jobs' records have the incarnation 0. The manual said where a job's records begin, but not where they end, so the first job's counts judged the second job's records.
- **Fix.** The rule now ends those counts at their `reachedMs`, which is the time of the final savepoint. The records and counts were written by 0.5.0, so no change of code could reach them.
- **Test.** None in the project. With that step added to its consumer, the finder's script kept exactly the right records.
