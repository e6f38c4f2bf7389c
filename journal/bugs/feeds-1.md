# feeds-1: a job of 0.1.0 lost updates if a setter or creator links its state's objects

- **Found by** the outside test of feeds and codecs. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** After the release upgrade, a count that went through an index into a list gave 5, 5, 5 instead of 6, 7, 8. A constant that a creator looks up came back as a copy. `verify` passed. Children with a link to their parent were rejected.
- **Cause.** Every class with no transient field changed over to `Fields`, which calls no setter or creator, and makes two copies of an object that is reached twice. [final-1](final-1.md) had only added one case to a list.
- **Fix.** Such a job's state stays on its old JSON ([plain-2](plain-2.md)).
- **Failed attempt.** Changing over only classes whose JSON just copies fields missed private caches and the order of sets.
- **Cost.** The open part of K1-9.
- **Tests.** In `FirstEditionTest`, `anIndexThatASetterBuildsStillPointsIntoItsList`, `aSetterStillLinksTwoProperties`, `aCreatorStillGivesItsConstants` and `aLinkThatTheJsonLeftOutIsNotStoredAsACopy` failed before the fix. The finder's script passes on a cluster.
