# K2-25: Uploads to a slow store may never finish

K1-30 is the same bug.

- **Found by** [the outside check](../outside-check.md) on 11 machines, where every upload timed out and no checkpoint completed.
- **Cause.** A write that times out starts again, and its time-out stops growing.
- **First attempt.** The time-out was made to [rise from 15 s to 2 minutes](../slow-store.md#writes-that-never-finish), and no further.
- **Fix.** It now doubles each time that a write has waited it out. It returns to 15 s once no write has needed it for ten minutes. Writes that time out together double it once, and a connection that cannot be opened does not double it.
- **Rejected.** Lowering it after each quick answer, since small pages would then keep a large file from ever finishing.
- **Cost.** If a store takes connections and answers none for a long time, a write on a connection that then dies silently can wait about as long again. Reads still time out after 15 s.
- **Tests.** `S3HttpTest` has answers that take a minute, three minutes and an hour, on fake time.
