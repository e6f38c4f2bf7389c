# codecs-4: some of the JDK's unbounded sets and maps were rejected in state

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** Synchronized linked sets and maps, `newSetFromMap`, `CopyOnWriteArraySet` and reversed views rejected every input.
- **Cause.** The fix of [jobs-6](jobs-6.md) could not see what a wrapper holds, and refused it.
- **Fix.** `Wrappers` learns that from serialization, and the wrapped collection decides. A reversed linked set or map has an arrangement of its own, since it adds at the front.
- **Failed attempt.** The first form threw for a wrapped `EnumSet`, which is serialized as a proxy. Such a wrapper is now judged from outside, as before.
- **Cost.** Each write of such a wrapper opens an object stream. That was not timed. It comes back without its lock.
- **Test.** `StoredExactlyTest`, where these kinds now have to follow their twins
