# splice-5: a restored job's first rejects always stand

A restored job's lanes start one millisecond before the savepoint's time, and records with no key are rejected with that time.
The job normally tells its own output from its predecessor's by offset. Once the topic of rejects may have gone back to before the restore, it has to go by time, so those rejects pass for the predecessor's.

If Kafka then loses their input, they are not listed as abandoned. No state and no other output depends on them.

We know this from reading `OutputStart`, and have not provoked it. It is what remains of [splice-2](splice-2.md).
