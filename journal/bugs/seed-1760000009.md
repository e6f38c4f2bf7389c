# Seeds 1760000009 and 1008000009: a job that seemed never to catch up

Both run out of time, and both end with the right output if they are given more. Nothing in the engine was changed, and neither were the simulator's limits, so `sim/run` still fails them.

Each has a log that carries three records in a fetch or an append, with a delay of over 7 ms. That is 150 to 175 records a second for each reader and appender. We counted every reader's fetches and backlog in steps of 20 s, on a copy of the simulator at fe3b9124.

| Seed | Changed in the copy | Result |
|---|---|---|
| 1008000009 | It may settle for 400 s, and not 120 | The last output comes at 315 s, and all is right. The seed gives up at 270 s. |
| 1760000009 | It waits 500 s for the resize, and not 200 | The savepoint takes 216 s, the resize takes over after 399 s, and all is right. |
| 1760000009 | From 200 s on, a fetch carries 100 records | Readers catch up, but the savepoint still takes over 200 s. |
| 1760000009 | So does an append | It passes within its usual limits. |

**1008000009** goes back almost to its start, after its fourth loss. Each stage then reads its old output, the exchanges that it sends to and its own lane, and a later stage can replay only what an earlier one has sent. No reader stood still, but one exchange alone has 15,000 records, which take 100 s to read.

**1760000009** replays 110 s of input after a loss, with surges going on. Its calls stay open for that long in logical time, so each is [probed](../calls.md) after 5, 15, 45 and 135 s. The topic of requests grew by 175 records a second from 200 s to 280 s, which is all that the log takes.
A savepoint waits for all earlier output, and so for those probes. They are the known price of a backlog before a call, and a job with calls needs that much more room in Kafka to catch up. An earlier variant of this seed without the service failed too, and was not traced.
