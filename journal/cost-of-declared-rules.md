# What the declared rules cost together

**The question.** Restore points, declared partitioning and bridge time, the check of timestamps, parked inputs and the new guard on shared values
were each timed in a harness, and their entries have those figures. Two untimed fixes cost 0.4.0 a third of its speed, so the whole was timed too.

**The method.** 21973102 (0.4.0) and 56934252 ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else, with files in memory.
The command was `bench P1,T1-long --seconds 10 --extra-warm-up 10`, with a new seed for each run. Every output was checked, and no run is left out. Latencies are p99 in ms.

| | 0.4.0 | 56934252 |
|---|---|---|
| Seconds that the processors waited for the host | 4.5, 3.3, 15.1 | 1.5, 2.8, 2.9 |
| T1-long: thousands of events per engine CPU-second | 256, 252, 247 | 341, 342, 346 |
| P1: the engine's cores | 5.7, 5.1, 4.7 | 4.0, 4.4, 4.5 |
| P1: scores, steady | 35.6, 22.0, 21.6 | 16.1, 18.4, 17.3 |
| P1: scores in the move alone | 26.2, 29.6, 28.3 | 21.2, 20.7, 20.1 |
| P1: alerts | 61, 67, 73 | 43, 43, 43 |
| P1: vehicle windows | 1,614, 2,589, 3,080 | 1,012, 991, 672 |
| P1: vehicle windows in the move alone, over steady | 1.61, 2.39, 1.75 | 2.17, 2.18, 1.04 |
| P1: bins without a warm standby | 279, 370, 598 | 0, 0, 0 |

**What it shows.** The whole is 1.36 times as fast. In the harness only [the end of the survey of shared values](shared-values.md) gained anything, so the gain is probably all its own,
and it may hide smaller costs. Windows still broke promise 4 in two runs of three. The fleet job declares Java's partitioner here, so the wait of the default placement is in no figure.

## Each change by itself

This table collects the entries' own figures, which come from a busy machine. Where no cost shows, a few percent could still hide in the noise.

| Change | For each event | Other costs |
|---|---|---|
| [Restore points](restore-points.md#cost) | Nothing is added. | They took 12 of 467 profile samples in the coordinators, in one run with 131,072 bins. |
| [Going back](going-back.md#cost) | No cost shows. | State drops the effects of lost input. |
| [Declared partitioning](declared-partitioning.md#what-it-costs) | No cost shows with Java's partitioner. | The default waits for the frontier. That entry did not time the wait. |
| [Declared bridge time](declared-bridge-time.md#cost) | Own timestamps take 4 to 25% more CPU. | A backlog is fetched twice, and output waits for the lateness. |
| [One edition](one-edition.md#cost) | No cost shows for JSON, and Avro state is read faster. | Some jobs of 0.1.0 have to stop for `migrate`. |
| [Parking](parking.md#what-it-costs) | No cost shows. | A loop is parked after 37 to 43 s, where it was rejected after 10 s. |
| [Holes and refused transactions](holes.md#cost) | They add 10 to 44 ns in batches of one record. No cost shows from ten on. | A lane stops at a transaction on a faulty Kafka. |
| [Proving an end](proving-an-end.md#cost) | Nothing is added. | A proof takes 300 ms while a replica that is catching up cannot be reached. |
| [Shared values](shared-values.md#what-it-costs) | The fleet job's event is about 40% cheaper. A guarded array takes 240 to 470 ns. | An event whose reader changes an emitted value took ten times as long, in one run. |
| [Consent to upgrades](upgrade-consent.md) | Nothing is added. | Some upgrades need a flag. |
| [The check of timestamps](wrong-clocks.md#cost) | No cost shows. | The first event after five seconds of silence waits for an append and two fetches, which was not timed. |
| [A window's grace](grace.md) | It was not timed. | The rule runs once for each window that opens. |
