# storage-6: A full disk at the first zstd batch stopped bins for good

- **Found by** the outside test of state and its storage.
- **How it showed.** The bins stayed stopped after the disk had room again.
- **Cause.** The native library was unpacked at first use, and its failure was taken for a damaged batch.
- **Fix.** A node loads zstd and snappy when it starts. It first waits for room, since Java never loads a class again whose first load failed.
- **Cost.** A little time and memory at the start. A node that starts on a full disk waits until it has 4 MiB, and says so.
- **Test.** `NativeCodecsTest`. A file in the place of the node's folder stands in for the full disk.
