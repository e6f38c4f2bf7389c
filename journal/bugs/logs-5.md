# logs-5: with a long fetch timeout, three sound disks are taken for old ones

Open.

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** With `broker.controller.quorum.fetch.timeout.ms = 6000`, the two controllers that did not lead were killed, and started 12 s later. All brokers then waited with
  "Only broker 0 has the latest metadata", and advised `go-on-without 1 2`. It did not show with the default of 1 s.
- **Cause, by reading.** A leader appends for 1.5 fetch timeouts after it has lost its quorum. `Report.stoppedBefore` holds those uncommitted records against a fixed 5 s and ten records.
- **Fix.** None was tried. A wider fixed margin would let more old disks pass, which is [brokers-2](brokers-2.md). The margin could follow the timeout with which the leader ran, if its report carried that.
- **Test.** `ColdStartTest.whatALeaderAppendedWithoutAQuorumIsNoSignOfOldDisks` is expected to fail. A fix that reports the timeout must give it to that test's reports.
