# feeds-1: a job of 0.1.0 lost updates if a setter or creator links its state's objects

- **Found by** the outside test of feeds and codecs. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** After the release upgrade, a count that went through an index into a list gave 5, 5, 5 instead of 6, 7, 8. A constant that a creator looks up came back as a copy. `verify` passed. Children with a link to their parent were rejected.
- **Cause.** Every class with no transient field changed over to `Fields`, which calls no setter or creator, and makes two copies of an object that is reached twice. [final-1](final-1.md) had only added one case to a list.
- **Fix.** A class changes over only if its JSON is known to do no more than copy fields, at every depth (`PlainClasses`). Accessors and creators are read from the class file. Annotations may only name things. A field that the JSON leaves out must be a primitive, a number, text or an enum, since any other may be a link that the job looks up again.
- **Thought through, and not built.** Asking only whether the job's code takes part in reading misses such a link. Rejecting every value whose JSON is not exact would reject most classes with a map, which 0.1.0 sorted.
- **Cost.** More classes have K1-9's open limits, also one whose setter only checks or whose getter only wraps: its linked sets and maps are sorted, and a put that would lose a field is rejected. Each of its puts is also encoded by `Fields`, for the check of [final-3](final-3.md). No stored form changes.
- **Tests.** In `FirstEditionTest`, `anIndexThatASetterBuildsStillPointsIntoItsList`, `aSetterStillLinksTwoProperties`, `aCreatorStillGivesItsConstants` and `aLinkThatTheJsonLeftOutIsNotStoredAsACopy` failed before the fix. The finder's script passes on a cluster.
