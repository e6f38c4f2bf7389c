# clocks-8: bridged records counted late as a worker's clock stepped

**Open, and not traced to its cause.**

- **Found by** `chaos --job operators --seed 9 --faults 20` at ede138d9, on 16 cores, while the last minutes of the tests ran beside it.
- **How it showed.** `verify` gave six findings of `mistimed`, and it reports only the first for each pair of partitions. Records of a bridged topic counted about 200 ms after their own timestamps, at the times of their copies. Nothing was lost or doubled.
- **When.** The timestamps lie about 100 ms before a worker's clock was stepped, and the copies about 100 ms after. The leader was cut off from Kafka until just before, one worker was paused and another was dead. The stepped worker had taken over bins two seconds earlier.

A copy is given no time if its original seems over an hour in the future (`BridgeClock.timeOf`), and `verify` then names the copy's timestamp. So the bridge's present was probably hours behind for a turn or two. That would reject such records under `Late.REJECT`.
We did not read the copies themselves. By reading, `BrokerClock` takes a step out at once, and `AgreedClock` keeps its course against one, so how the step got through is not known. Neither is it known whether 0.6.0 has the fault.
