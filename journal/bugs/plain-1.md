# plain-1: a 0.1.0 job's puts were rejected after the release upgrade

- **Found by** the outside test of plain use. It is the rest of [feeds-1](feeds-1.md) and [final-3](final-3.md).
- **How it showed.** Puts that 0.3.0 took were rejected if the value had a map beside a parent link or a comparator, a comparator that the function makes anew, or a record in a place declared `Object`.
- **Cause.** `Fields` refused the value, and its JSON was taken only if it gave the value back exactly. These jobs do not need it to.
- **Fix.** Such a job's state stays on its old JSON ([plain-2](plain-2.md)).
- **Failed attempt.** Ignoring a map's order beside a parent link mended only that shape.
- **Cost.** The open part of [K1-9](K1-9.md).
- **Tests.** In `FirstEditionTest`, `aMapBesideAParentLinkTakesKeysInAnyOrder`, `aMapBesideAComparatorTakesKeysInAnyOrder`, `aMapWithAComparatorThatTheJobMakesAnewIsAccepted` and `aRecordInAPlaceDeclaredObjectStillComesBackAsAMap`.
