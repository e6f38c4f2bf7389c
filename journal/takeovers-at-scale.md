# Takeovers from S3 on workers of one core

**Problem.** With a directory as the store, a killed worker's keys resume in 2 s. With Garage on other machines they waited
up to 46 s at [full density](../docs/scaling.md#full-density), and 13 to 39 s with 50 workers, after
[the first attempts](scaling.md#takeovers-from-a-slow-store). The target is 3 s, and **it is still missed.** Every row is one
run of `experiments/many-machines`. The hosts' other load moved the steady p99 by a factor of two to ten between runs, so
only large differences mean anything.

## Cheaper reads

At full density, the takers' one core was saturated, and a profile gave 3.3 ms of it to each small read through the AWS SDK.

| Client, against a local store | Processor time for a read, from a cold JVM to a warm one, ms |
|---|---|
| The SDK's `getObject` | 1.8 to 2.5, 1.4 to 2.0, 1.1 to 1.3 |
| **Its signer and HTTP client alone** | 0.8, 0.55, 0.48 |
| Its signer and `HttpURLConnection` | 0.8, 0.43, 0.25 |

We took the second, which shares its time-outs and pool with the rest. An empty worker had also been given half of the lost
bins, and output waits for the slowest taker, so they are now spread evenly. The first run after both was worse, at 61 s:
[two takers were evicted](overload.md#a-takeover-starves-its-takers). With that cured, the longest wait was 12 s, on quieter hosts.

## What did not help at full density

| Change | Longest wait, s | The taken keys' p99 after 25 s, ms | |
|---|--:|--:|---|
| None (6992d8d) | 12.0 | 418 | Two takers were 1 to 34% idle |
| A large copy keeps to one request while single reads are made (the change of 3e5ead1) | 11.4 | 295 | They were 17 to 60% idle, and copied at about a quarter of the speed |
| Acknowledging the store at once | 13.4 | 264 | Kept, in the trial's script and the manual |
| Both, and the two changes below (9067b2b) | 19.1 | 1,597 | The steady p99 was 334 ms, so the hosts were busy |

**We guessed that the copy's chunks queued ahead of the single reads.** Taking them away freed the core and changed little
else. Then `curl` on an idle store took 47 ms for each small read, or 88, or 132. Those are multiples of Linux's delayed
acknowledgement, which Garage's answers wait for. With `quickack` on the reader's routes most took 8 ms. That did not shorten the
takeover either. So neither the core nor the round trip is the limit alone, and the one run with both freed says nothing.

## What did not help with 50 workers

| Change | Paused, s | One killed, s | Three killed, s | Outputs |
|---|--:|--:|--:|---|
| None (a3c47f6) | 5.9 | 20 | 39 | Checked |
| `standbys=1` | **1.8** | **1.8** | 39 | Checked |
| A read is repeated after 1 s of silence; the scout rests longer while the replay stands still (9067b2b) | 14 | 16 | 48 | 11 of 16 lanes checked before the cluster was reused |
| None, but eight cores for each machine of the store in place of two | 12 | 13 | 32 | Checked |

**Waits of 20 and 39 s looked like one and two time-outs of 15 s,** so we guessed that a few requests were lost. They were not.
The repeated reads, 1,316 of them, took a median of 1.7 s the second time too. One of the store's seven machines had no idle
time and megabytes queued on every socket, and each read has to wait for some block of it. Repeating only adds to that.

**So we guessed that the store was the whole cause,** and gave it four times the cores. No request timed out any more, and the
waits were as long. Five takers stayed 70 to 86% busy from the first fault to the end, about all that these machines
give, and four of them were the workers that the
second move was filling. They received 25 to 70 MB/s, where their lanes carry a few. By our reading that is the scout, whose
every pass fetches the lane again, and followers that cannot share a cursor until they are warm.

5c422a8 takes the three changes to the product out again.

## What we would try next

- Give a lost worker's bins to the workers with processor time to spare, not to those with the fewest bins.
- Hold a plan's copying back for all of a large takeover. It [now waits](slow-store.md) only until the preload has ended.
- Bound the scout to a share of the thread. The threads that it waits for have the lowest priority, so it may starve them.

These runs predate the changes for [an overloaded store](slow-store.md), and were not repeated. A standby is what works today, for one failure at a time.
