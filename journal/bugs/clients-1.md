# clients-1: Avro gave a new version the old version's classes

- **Found by** the outside test of clients and codecs.
- **How it showed.** After an upgrade, all 40 inputs of a job that uses `SpecificData.get()` were rejected with `Order cannot be cast to Order`, and replays then differed.
- **Cause.** All versions shared the engine's Avro, which keeps classes by name in a static field.
- **Fix.** A jar whose classes mention Avro or Protobuf gets its own copy of the three libraries and the codecs for each version, as one that brings its own did (`ClassHomes`). It applies from rules 4: see [codecs-5](codecs-5.md).
- **Cost.** Each such version loads and compiles those libraries again, and its jar is read once more.
- **Test.** `HostingTest.avroFindsEachVersionsOwnClasses`
