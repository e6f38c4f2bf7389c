# topics-12: the advice for a transaction did not free a shared table

- **Found by.** The outside test of topics and connectors.
- **Symptom.** After `keeps.markers` was set and the workers were restarted, the job still waited.
- **Cause.** The leader reads a shared table's topic, and the advice named only workers.
- **Fix.** The message and the manual name the coordinators too.
- **Cost.** None.
- **Test.** `MarkerDefectTest.theAdviceNamesEveryKindOfNodeThatReads`.
