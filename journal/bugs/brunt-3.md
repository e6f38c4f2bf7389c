# brunt-3: a bad length in a batch on the leader halts the job for a false loss

**Open.** It is a case of [late-1](late-1.md), and has no test of its own.

- **Found by** the outside test of the fixes to the engine and brokers.
- **How it shows.** The lowest bit of one batch's length is flipped on the leader's disk. The lane's answers all come from a follower, and then the job waits for `accept-loss`, although two replicas are sound.
- **Likely cause.** The broker's search for a later offset steps over the bad length. `KafkaReader.judge` takes its answer for a hole, and asks no follower, since that needs a complete first batch.
- **No fix was tried.**
