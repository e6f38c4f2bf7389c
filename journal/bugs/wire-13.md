# wire-13: five seconds without its ACLs ended every node of a job

- **Found by** the outside test of clients and formats.
- **How it showed.** Each node exited with "Kafka refused a producer id".
- **Cause.** Nodes waited out only a list of failures, which lacked this one.
- **Fix.** A node that has joined its job waits out any refusal when it connects again, since its settings have worked. At its start, wrong settings still end it.
- **Cost.** A lasting refusal now shows in the log and in `status`, and not by an exit.
- **Test.** `RetriesTest.aNodeThatHasJoinedWaitsOutAnyRefusal`
