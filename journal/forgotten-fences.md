# Brokers forget fences

## The problem

A fence is the broker's memory of a producer's higher epoch, and that goes after `producer.id.expiration.ms`. `37ff8eb`
relied on brokers closing idle connections first: a writer confirmed its rights once for each connection. Nothing checked
that order. With an expiry of 10 s and the usual idle limit of 10 minutes, a worker that was paused for 16 s woke and sent
hundreds of outputs that its successor had already sent.

Reading our client and Kafka 4.4's `ProducerStateManager` showed four more holes of the kind.

- The confirmation could be a minute old by the writer's clocks. If both stood still, a confirmation from before a day's
  suspension passed on a new connection, even with Kafka's defaults.
- It could come from a broker that had slept beside the writer, and still thought that it led the ledger.
- A broker forgets a producer's last batches together with its epoch. A batch whose answer was lost, and which is sent
  again after a longer outage, is appended twice. No takeover is needed for that.
- Half of a large request could be written after a pause, and a socket that had been given up went on delivering.

## What no writer can do

A check and the system call that follows it are two steps, and a pause can fall between them. A machine whose clocks both
stand still cannot tell that it slept. So the last word must be the broker's, and it has two ways to refuse: it remembers
the fence, or it has closed the connection.

## Options

| Option | Verdict |
|---|---|
| Refuse brokers whose expiry is under their idle limit | The simplest. But it stops jobs that run today, needs a permission that the manual never asked for, and the expiry can be changed later. Kept only for expiries under 10 s. |
| Have the broker reject old timestamps | `LogValidator` does so only on `CreateTime` topics, and sinks need `LogAppendTime`. |
| Read the ledger every second | Its cost grows with writers and lanes, and all output would depend on the ledger's partition. |
| A lease whose term follows the brokers' settings | Every writer would have to ask every broker, and some do not tell. |
| A fixed, short lease that accepted batches renew | Chosen. |
| Give up on a batch in doubt after a few seconds | Kafka's usual failover takes 9 s, so each would retire every writer. |
| Ask `DescribeProducers` about a batch in doubt | No state means either "never arrived" or "forgotten". |
| Read the partition for it | Chosen. It needs neither a clock nor a setting. |

Only the chosen ones were built. The verdicts on the others are reasoning.

## The rules

1. **A lease of 4 s on each sink** (`Lease`). An accepted batch proves that there was no fence when it was sent, so a busy
   sink renews its lease with no request. A quiet one takes two round trips: it asks the sink's leader who leads, and then
   reads the ledger to its end. A follower does that ahead of its handoff.
2. **No proof from before a new connection or a new leader counts.** That needs no clock. It also covers retention: a
   broker loses a deleted marker's epoch only when it rebuilds its state, as after a restart or on a new replica.
3. **The leader keeps a fence alive** if the expiry is shorter than the idle limit and a minute, or is not told. It repeats
   the marker three times in each expiry until the connections must be closed (`FenceRepeater`). With Kafka's defaults, told,
   it repeats a fence only once an hour, as before.
4. **A batch in doubt is looked for** (`SendGuard`), up to the leader's own end and not only the replicated one, since the
   batch may be waiting there for followers.
5. A request that has stalled for 4 s is not finished (`UnbrokenSend`), and closing a socket discards what it holds.

Each of the simulator's three long sleeps leaves only one of the first three rules standing. Of 1,500 seeds:

| Rule removed | First seed to fail | Caught by |
|---|---|---|
| The lease runs out | 702 | `TenuresTile` |
| A new connection needs a new lease | 701 | `TenuresTile` |
| The confirmation reads the ledger to its end | 701 | `TenuresTile` |
| The leader keeps fences alive | 4 | `TenuresTile` |

## Wrong guesses

- That a sink partition belongs to one lane. Stages share the rejects, so a second lane replaced the first one's guard in
  mid-flight, and an idle lane was asked for a confirmation that it would never give. The first 110 seeds showed both.
- That only sinks mind a repeat. When the simulated brokers took every retry for a new batch elsewhere, 20 of 831 seeds
  failed, since a decision that is in the cluster's ledger twice is carried out twice. So ledgers follow rule 4 too. Lanes
  and exchanges do not: their readers drop repeats, and they are too large to search.

## What is left

A woken writer can still send, until it reads of its eviction, if all of these hold: the expiry is shorter than the idle
limit; its clocks stood still, or the pause fell between check and write; and rule 3 lapsed for two thirds of an expiry. It
lapses while no coordinator leads, and for fences that a restarted coordinator knows only from a summary. Kafka's defaults
exclude the first condition.
