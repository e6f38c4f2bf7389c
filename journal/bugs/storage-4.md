# storage-4: Freed large cells stayed resident

- **Found by** the outside test of state and its storage.
- **How it showed.** A worker of 1g held 1,116 MiB once smaller cells had replaced large ones. It now held 863 MiB.
- **Cause.** The C library kept what was freed between live cells, and only workers without ZGC had it trimmed.
- **Fix.** All workers have it trimmed each second.
- **Cost.** The trimming. Its time was not measured.
- **Test.** `LaunchTest` checks the flag. Only a running cluster shows the memory.
