# wire-15: an empty truststore ended a worker

- **Found by** the outside test of clients and formats.
- **How it showed.** A worker woke from a pause while the file was being replaced, and exited.
- **Cause.** Each new writer reads the file again. The rest is as in [wire-13](wire-13.md).
- **Fix.** The same.
- **Cost.** The same.
- **Test.** `RetriesTest.aNodeThatHasJoinedWaitsOutAnyRefusal`
