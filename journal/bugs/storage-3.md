# storage-3: Large cells left large native buffers

- **Found by** the outside test of state and its storage.
- **How it showed.** A worker of 300m held 437 MiB with cells of 4 MB. It now held 258 MiB.
- **Cause.** The JDK keeps a native buffer for each thread, as large as the most that it has handed to a channel.
- **Fix.** The disk and a directory store hand over 256 KiB at a time.
- **Cost.** More system calls for large blocks.
- **Test.** `DirectoryDiskTest`
