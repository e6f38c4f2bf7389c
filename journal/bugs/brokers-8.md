# brokers-8: copies with unequal tails left a partition without a leader

- **Found by** the outside test of the brokers.
- **How it showed.** Two of three brokers came back, and one partition never got a leader, since "the copies that are up differ".
- **Cause.** One had led a later epoch without being written to. The other kept a tail that was never acknowledged, since no batch contradicted it.
- **Fix.** `LogCopy` also cuts a tail where the source's later epoch begins. The two first wait for the third, or for `go-on-without`: see [brokers-2](brokers-2.md).
  If running brokers' copies differ, the message names those to restart.
- **Test.** `CatchUpTest.aTailIsCutWhereALaterLeaderBeganThoughThatWroteNothing`. The script now gives the command, and looks for every record.
