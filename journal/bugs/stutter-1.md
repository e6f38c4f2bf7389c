# stutter-1: a broker that keeps pausing shields a worker that is cut off

- **Found by** `experiments/outside-check/restarts-and-queues.py RELEASE cut`. It is open.
- **How it showed.** Broker 0 was paused for 1.5 s again and again, while worker 0 was cut off from broker 1. The worker was evicted after 172 s, and lag reached 169 s. `verify` passed.
- **A wrong guess.** The scene was aimed at the excuse for [writers in a broker's queue](../passing-trouble.md#writers-in-the-queue), which has no limit. But a build from before that rule took 175 s.
- **Likely cause,** from reading alone. `FailureDetector` evicts for a stall only if the leader's own log has lately been served, and the pauses keep that from being so. Why both runs ended at about the same time is not known.
- **Test.** `ShortfallsTest` stalls the leader's log for 1.5 s in every 3 s of simulated time. A worker that reports a growing stall still has its bins after a minute.
