# verify-1: `verify` failed right output when trimming overtook it

- **Found by** three runs of `verify --follow` on a busy machine, with `input-retention = 20s`.
- **How it showed.** It exited with 1, as it does for wrong output, and said that a partition no longer held an offset.
- **Cause.** Every error of a command exited with 1.
- **Fix.** A comparison that breaks off prints `CANNOT JUDGE` with the reason, and exits with 3. It still fails if it had found a fault by then, or if a log has gone back meanwhile.
  Any other error of the command exits with 3 too.
- **Cost.** A script that waited for 1 after an error now gets 3.
- **Tests.** `TrimmedVerifyTest`, and `SecuredClusterTest` for a refused login.
