# jobs-8: the Avro codec stored a map that it could not read

- **Found by** the outside test of users' jobs.
- **How it showed.** After one put of a `String` key beside its `Utf8`, every input of that key was rejected.
- **Cause.** Only the reader checked for a repeated key.
- **Fix.** What is written goes through the reader's check, so that one input is rejected. It applies from rules 4.
- **Cost.** One more pass over the bytes. A value that was stored so before stays unreadable until the job removes or replaces it.
- **Test.** `BinaryCodecsTest.avroWritesOnlyWhatItCanReadBack`
