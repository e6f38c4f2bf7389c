# Seed 7101022: an evicted writer reported a loss that was none

- **Found by** the simulator's sweeps for 0.5.0, and traced at 8f96d5ed.
- **How it showed.** The leader recorded a loss of expired output that nobody needed.
- **Cause.** A worker slept for 90 s during a takeover's scans. Its successor took over, and the sink was trimmed. On waking it found the rest of its scan expired, and said so before it had read its own eviction.
- **Fix.** The leader ignores an expiry from a writer that it has evicted, unless that was through no fault of the writer's, as in a halt. A successor that needs those records reports them itself.
- **Cost.** None is known.
- **Test.** `EvictedWitnessTest`.
