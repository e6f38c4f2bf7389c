# crate-3: two threads emptied the default of an Avro field of bytes

- **Found by** the outside test of formats and clients.
- **How it showed.** On a worker with two threads, 82,401 of 100,000 outputs had an empty decimal in place of its default. Release 0.5.0 has it too.
- **Cause.** Avro caches each default, and copies a buffer by reading it and putting its position back. Two threads can leave that at the end for good.
- **Fix.** `AvroRewriter` has the job's copy of Avro read a duplicate. That holds under all rules that give a job its own copy, since no replay can repeat a race.
- **Cost.** One small object for each buffer that Avro copies.
- **Test.** The case `avro-default` of `HostingTest.aJobFindsWhatItsJarHolds`
