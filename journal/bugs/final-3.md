# final-3: A 0.1.0 job's sorted set with a comparator was rejected

- **Found by** the outside test of the fixes to codecs. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** The state's setter builds a `TreeSet` with a comparator, which 0.1.0 kept exactly. From format 4 on, every put of such a key was rejected.
- **Cause.** The class changed from JSON to `Fields` by its declared types, and only a value shows that it does not fit.
- **Fix.** Such a job's state stays on its old JSON ([plain-2](plain-2.md)).
- **Failed attempt.** Falling back to JSON for a value that it gave back exactly still rejected others that had worked ([plain-1](plain-1.md)).
- **Cost.** The open part of K1-9.
- **Tests.** In `FirstEditionTest`, `aSetWhoseClassGivesItAComparatorIsStillKept` and `soAreComparatorsThatAreMadeAnewAtEachRead`.
