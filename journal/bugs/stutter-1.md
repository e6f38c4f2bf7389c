# stutter-1: a broker that keeps pausing shields a worker that is cut off

- **Found by** `testing/outside-check/restarts-and-queues.py RELEASE cut`.
- **How it showed.** Broker 0 was paused for 1.5 s again and again, while worker 0 was cut off from broker 1. The worker was evicted after 172 s, and lag reached 169 s. `verify` passed.
- **A wrong guess.** The scene was aimed at the excuse for [writers in a broker's queue](../passing-trouble.md#writers-in-the-queue), which had no limit. But a build from before that rule took 175 s.
- **Cause.** `FailureDetector` evicted for a stall only after three unbroken seconds in which the leader's own log was served, and each pause began those anew.
- **Fix.** For each writer, the leader adds up the time within one unbroken stall in which its own log was served. It evicts once that is three seconds over the writer's limit. A queue now excuses a stall for 30 s if some broker does not answer at all, and otherwise for three minutes.
- **Seen.** In the same script, the worker is now evicted after 8 s.
- **Cost.** A writer that needs longer than that to get through the brokers' queues is evicted.
- **Tests.** `BrokerTroubleTest` stalls the leader's log for 1.5 s in every 3 s, with and without a worker that is cut off.
