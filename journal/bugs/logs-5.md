# logs-5: with a long fetch timeout, three sound disks are taken for old ones

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** With `broker.controller.quorum.fetch.timeout.ms = 6000`, the two controllers that did not lead were killed, and started 12 s later. All brokers then waited with
  "Only broker 0 has the latest metadata", and advised `go-on-without 1 2`. It did not show with the default of 1 s.
- **Cause.** A leader appends for 1.5 fetch timeouts after it has lost its quorum. `Report.stoppedBefore` held those uncommitted records against a fixed 5 s and ten records.
- **Fix.** A leader that commits nothing for a second notes that on its disk (`Stall`), and reports it. A disk with all that it had committed, in the same epoch, is then not behind.
  A wider margin would let more old disks pass, which is [brokers-2](brokers-2.md).
- **Cost.** Each controller asks itself for the quorum once more each second. `REPORT` has a new field. If the log goes on for over ten records after the last note, the brokers wait as before.
- **Tests.** `ColdStartTest.whatALeaderAppendedWithoutAQuorumIsNoSignOfOldDisks`, whose leader now has such a note, and the two after it. `LostDiskTest.threeSoundDisksStartThoughTheLeaderWentOnAloneForLong` has real brokers.
