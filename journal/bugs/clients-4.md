# clients-4: A restart put secrets on the command line

- **Found by** the outside test of clients and secured set-ups.
- **How it showed.** After a hang, a worker's command line held the passwords of its `@FILE`.
- **Cause.** `Restart` took the JVM's list of flags, in which such files are expanded.
- **Fix.** It takes the process's own command line.
- **Cost.** It needs Linux's `/proc`.
- **Test.** `RestartTest`
