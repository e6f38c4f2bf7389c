# engine-4: a parked first bin stops the whole source

- **Found by** the outside test of the core.
- **How it shows.** Under `Partitioning.ANY`, no other key is answered until the input is skipped.
- **Cause.** A lane's first bin forwards its misplaced records, and every lane waits for its report.
- **Open.** No fix has been tried. Copies need no state, so a spare forwarder on another cursor could send them and report.
- **Test.** `ParkedForwarderTest.alsoWhileALanesFirstBinIs`, which is expected to fail
