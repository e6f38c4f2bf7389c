# witness-2: `key` was stale beside a bridge, and during a pause

- **Found by** the outside record of clients' requests.
- **How it showed.** 60 of 60 answers lacked an acknowledged event, in a later stage of a job that also had a keyed table. Five more did during a resize's pause.
- **Cause.** `KeyInspector` did not wait if any stage of the job followed a bridge, or if the cursor had stopped.
- **Fix.** It asks only about the stages that feed this one. A stopped bin answers only once the leader says that the job has stopped for good.
- **Cost.** `key` waits through a pause, or gives no values after 3 s.
- **Test.** `KeyInspectorTest`
