# plug-4: a bridge's count of late records is too low after a crash (open)

- **Found by** the outside test of codecs and users' jobs.
- **How it shows.** After each worker had been killed once, `status` counted 988 late records, and 1,084 had been rejected as late. Results and rejects are right.
- **Cause.** A ferry compares each record with its own time. Its successor starts from the recorded progress, whose time is older than the lanes'. It copies the latest records again and finds them prompt, while the lanes keep the verdict on the first copies.
- **Why it is open.** No fix was tried, since it was found just before the release and changes no result. Starting the successor at the lanes' time would count prompt records as late instead. Only a home lane knows which copy came first, so the count has to move into the bins' checkpoints and reports, as that of rejects has. That changes a stored format.
- **Test.** `FerryTest.lateRecordsAreCountedThroughACrash` is expected to fail.
