# A limit makes the job slow, not unstable

## Quotas

**The problem.** With a `producer_byte_rate` of 60,000 and a job that wrote about twice that, 0.2.0 went through six elections in a minute,
and ended with no bin owned. A broker takes an append of any size, and then makes everyone under the quota wait until it is paid for.
That includes the leader's pulse. The standby appends nothing, so its own log looked healthy. It claimed the term, and its pulse was held
in turn. Workers reported the same waits as stalls, for which they can be evicted.

| Option | Verdict |
|---|---|
| Another client id for coordinators | It does nothing for a quota on the user, and evades one on the client id. |
| A fresh connection for each pulse | Brokers mute connections, so it would work, by cheating the quota. |
| Longer time-outs | Every real failure would pay for them, and a throttle has no upper bound. |
| Report throttles, and excuse what they explain | Chosen. Heartbeats and pulses carry the longest recent one (`Throttles`). |
| Smaller requests after a long throttle | Chosen too (`ByteAllowance`). One append of 2 MiB is 35 s of that quota. |

Only the chosen ones were built, and together. Each row is one run of a minute at 2,000 events/s, on one broker with two workers and two
coordinators. All the runs of the new code had every output right once the quota was lifted.

| Quota | Code | Elections | Throttles at the end |
|---|---|--:|---|
| 60,000 B/s of appends | 0.2.0 | 6 | Not reported |
| The same | Excuses and smaller requests | 0 | 0.9 and 1.3 s |
| 60,000 B/s of fetches | The same | 0 | 1.4 and 1.5 s |
| 3% of a thread in requests | The same | 1, and no ledger could be read | 1 s |
| The same | Also backing off, and excusing 30 s in place of 10 | 0 | 2 and 3 s, with the back-off |
| 60,000 B/s of appends | The same | 0 | 3.1 s, with the back-off |

**A wrong guess** was that obeying the broker is enough. A quota on requests asks for one second at most, however far it has been passed,
and meanwhile answers every fetch with nothing. By our reading, a few dozen connections that each came back every second kept it passed. So a
connection now adds up to 4 s after several such answers in a row. For the same reason requests shrink only after a throttle of more than a second:
under a quota on requests, smaller ones would be worse.

Two more holes were found by reading. A sink's lease could run out during each throttle, while appenders that need none took the
connection; it is now kept up meanwhile. And a connection that waited out a throttle counted as unused.

**What is left.** If only the leader is throttled, by another program under the same user while the job is idle, the first throttle costs one
election. The simulator has no quotas: these rules decide only when to suspect, and `QuotaTest` in `core` and in `kafka` covers them.

## Topic settings

Managed clusters refuse a whole request for one setting that they fix. Reading their errors would tie us to each vendor's words, and a
list of vendors would go stale. So after a refusal each setting is tried by itself, with `validateOnly`. The check of the topic's real values
was already there, and decides as before. A policy that both demands one setting and forbids another defeats this, and gets the broker's error.

The job's record had always asked for `flush.messages=1`, even in `replicated` mode. It now does without where that is refused.

## Too few replicas

A broker that has never been up is in no topic and unknown to the controller, so a cluster of three could look like one of two. The addresses and
the brokers' own replication factors now count as signs. Adding replicas later by ourselves was rejected: it copies days of sinks at a time that nobody chose,
and needs rights on the cluster. Without three addresses or the right to read the brokers' settings, the hole remains, with a warning.

## Codecs

zstd and snappy unpack native code into the temporary folder. They now use the node's `data` folder, unless that disk runs no programs. A
decompressor in Java would need no folder, but we would have to write Kafka's framing of snappy for it. It was not tried.

## Old versions

Nothing had to change. `experiments/old-kafka` kept every promise on 3.1.2, with 125,557 inputs and 523 handoffs, and on 3.6.2 with fences by
transaction and 492 handoffs. Each was one run.

## The versions that were tried, and quotas in 0.5.0

Kafka 3.1 and later work. Earlier ones lack the fetch by topic id with which Tidewater notices a topic that was made again.

| Version | Tested with |
|---|---|
| 4.4.0 | Every test. It is the one that Tidewater starts itself. |
| 3.7.2 | One run of a bridge over history in tiered storage, on one broker |
| 3.6.2 | One run of `experiments/old-kafka`, fencing by `transaction` |
| 3.1.2 | One such run, with the default settings |

The last two runs had three KRaft brokers without ACLs, with workers and brokers killed and paused under `chaos watch`. ZooKeeper clusters
have not been tried. With ACLs, older brokers may allow a marker only to brokers, and a new job then fences by `transaction`.

A quota that the job passes makes it fall behind, and it catches up when the quota allows. `status` names each worker that is held back.

Meanwhile a throttled worker is not evicted as stalled or for being late with a handoff, and the leader is not replaced for a late pulse. A
leader that is really gone is replaced after 30 s and twice the longest throttle. A worker that cannot reach one broker while another
throttles it is evicted after about a minute.
