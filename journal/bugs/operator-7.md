# operator-7

**Found by** the outside test of the operator's tools. Two `up`s at once made two jobs on one sink, and after a restart one stopped as not deterministic.

**Cause.** The check for other jobs came seconds before the record was written.

**Fix.** A creation first states its topics in `JOB.fence-test`, and then reads the others' (`Intents`). One that is refused withdraws.

**Cost.** Both of two may be refused. One that is cut short keeps other jobs off its topics for ten minutes. Two creations that race for one store are not covered.

**Test.** `TopicClaimsTest`.
