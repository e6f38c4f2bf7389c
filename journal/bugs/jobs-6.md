# jobs-6: collections lost their order or bound in state

- **Found by** the outside test of users' jobs.
- **How it showed.** Five of the JDK's collections came back as other kinds, and gave other first elements.
- **Cause.** Any unknown queue was taken for an `ArrayDeque`, and any ordered set for a linked one. A declared class's comparator was not looked at.
- **Fix.** Only `KnownContainers` are stored, and any other rejects its input. A class that starts with one refuses a new job. It applies from rules 4.
- **`verify`** runs the same codec, so it could not tell. That goes for all faults of a codec.
- **Replays.** By rules 3, the classes and inputs of `experiments/old-codecs/Zoo.java` gave the answers of 0.3.0, in both editions, as state, keys and sinks.
- **Cost.** Some that did no harm are refused too, such as a library's plain list. See also [codecs-4](codecs-4.md).
- **Test.** `StoredExactlyTest`, where seeded changes must match those of a twin that is never stored.
