# final-1: a job of 0.1.0 lost a transient field that a setter or creator works out

- **Found by** the outside check of the clients' record.
- **How it showed.** After the release upgrade, a total that a setter adds up went 50, 10, 10, 10 instead of 50, 60, 70, 80. Nothing was rejected, and `verify` passed.
- **Cause.** The fix of [K1-9](K1-9.md) kept a class on JSON only if a transient field was itself a JSON property. `Fields` calls no setter or creator.
- **Fix.** Such a job's state stays on its old JSON ([plain-2](plain-2.md)).
- **Failed attempt.** Keeping only classes with a transient field on JSON missed [feeds-1](feeds-1.md).
- **Cost.** The open part of K1-9.
- **Tests.** In `FirstEditionTest`, `aSetterStillWorksOutATransientField` and `aCreatorStillWorksOutATransientFieldOfAnotherClass`.
