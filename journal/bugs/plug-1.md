# plug-1: the upgrade from 0.5.0 stops the bins of a job whose output has stack traces (open)

- **Found by** the outside test of codecs and users' jobs.
- **How it shows.** After `down` with 0.5.0 and `up` with 0.6.0, the bins that had written a trace stop, and 10 of 40 new inputs are answered. Nothing is lost. Release 0.5.0 stops at a plain restart too, which is [logic-11](logic-11.md).
- **Cause.** The restart replays the input since the last checkpoint, and checks that the output is the same. The traces of 0.5.0 have that release's frames and line numbers.
- **Why no code can repeat them.** The frames depend on the path by which the old engine reached the job, and no input records that. Cutting the traces under the earlier rules differs from what was written too. Leaving the check out for such jobs would let any other difference pass.
- **Remedy.** Take a final savepoint with 0.5.0, and start 0.6.0 with `up --from`, so that nothing is replayed. If the bins have already stopped, `accept-loss --yes` lets them go on, and sends each trace again in its new form.
- **Test.** `JobTracesTest.aTraceOfEarlierRulesIsRepeatedByAnotherEngine` is expected to fail.
