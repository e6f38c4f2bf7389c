# crate-2: a job that uses Avro or Protobuf could not store a `Set.of`

- **Found by** the outside test of formats and clients. No release had it.
- **How it showed.** Every input that put a `Set.of` or `Map.of` into state was rejected, also in a job from 0.5.0 once it had the sixth rules.
- **Cause.** Such a jar gets its own copy of the codecs. The interface by which they know the engine's sets lay among them, so the copy looked for another interface than those sets had.
- **Fix.** `RefusesNull` lies with the classes that the engine and every job share. No other module's source names a class of the copied packages.
- **Cost.** None.
- **Test.** The case `stored` of `HostingTest.aJobFindsWhatItsJarHolds`
