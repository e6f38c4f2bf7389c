# storage-6: A full disk at the first zstd batch stopped bins for good

- **Found by** the outside test of state and its storage.
- **How it showed.** The bins stayed stopped after the disk had room again.
- **Cause.** The native library was unpacked at first use, and its failure was taken for a damaged batch.
- **Fix.** A node loads zstd and snappy when it starts.
- **Cost.** A little time and memory at the start. A node that starts on a full disk still loads them at first use, and needs a restart if the disk is still full then.
- **Test.** `NativeCodecsTest`

## Still open

A node that starts on a full disk loads zstd and snappy at first use. If the disk is still full then, its bins stop until it is restarted. No fix was tried.

`NativeCodecsTest.aNodeThatStartedOnAFullDiskReadsThemOnceItHasRoom` is expected to fail.
A file in the place of the node's folder stands in for the full disk.
