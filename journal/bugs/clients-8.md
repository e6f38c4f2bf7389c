# clients-8: Withdrawn ACLs ended a coordinator

- **Found by** the outside test of clients and secured set-ups.
- **How it showed.** After 8 s without the job's ACLs, a coordinator had exited.
- **Cause.** It started afresh, was refused its ledger's end, and did not catch that.
- **Fix.** `EndQuery` asks again until it is told, for the ledgers' readers and the election. The queries made while a loss is being accepted do not use it.
- **Cost.** None.
- **Test.** `RefusedOffsetsTest`
