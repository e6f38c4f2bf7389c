# logs-3: a metadata snapshot that was cut short ended a broker at every start

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** With a snapshot cut to 0 bytes, or at a batch's end, the broker ended with `NoSuchElementException`. Nothing was lost.
- **Cause.** `MetadataLog.check` asked only that all bytes be in sound batches.
- **Fix.** A snapshot is also damaged if it is empty, or has a header and no footer. The disk then heals, as it did in the script with 0 bytes.
- **Cost.** None.
- **Test.** `MetadataLogTest` cuts a snapshot at every length.
