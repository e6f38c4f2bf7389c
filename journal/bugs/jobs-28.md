# jobs-28: a stream's readers share one value

**Open.** Found by reading the code, in the outside test of users' jobs.

- **How it shows.** Two operators read one stream, and the first changes the value. The second sees that change. Every run does the same, so `verify` passes.
- **Cause.** `Program.readersOf` hands the same object to each reader.
- **Why it is open.** Within a stage a value has no codec, so the engine has no way to copy it that suits every class. Running the operators before the fork once for each
  reader would repeat their changes of state. Neither was built. Where there is a codec, values are copied: see [jobs-14](jobs-14.md) and [jobs-27](jobs-27.md).
- **Test.** `SharedValuesTest.eachReaderOfAStreamHasItsOwnValue` is expected to fail.
