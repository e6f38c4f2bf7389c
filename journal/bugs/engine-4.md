# engine-4: a parked first bin stopped the whole source

- **Found by** the outside test of the core.
- **How it showed.** Under `Partitioning.ANY`, no other key was answered until the input was skipped.
- **Cause.** Only a lane's first bin forwarded its misplaced records, and every lane waited for its report.
- **Fix.** The leader names a [spare forwarder](../spare-forwarders.md), which needs no bin.
- **A failed attempt.** At first a spare was named only while some bin waited for the frontier. No bin waits for a misplaced record before it has the copy, so those stayed unanswered in an otherwise idle source.
- **Cost.** Copies are sent twice while a spare runs. Under rules 6, a misplaced record with an unreadable key is rejected at its home. Misplaced input from under earlier rules still waits for the bin.
- **Test.** `ParkedForwarderTest`.
