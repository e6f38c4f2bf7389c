# The fault scripts on 0.5.0

The release has the production code of cc6f4eae. **Only 26 of 184 scripts and scenes were run to their end on it.** Those passed, one of them at its second run.

The host stole up to half of the processor time, and two to eight scripts ran at once, each with its own network, processes and `/tmp`. An upgrade then took 13 to 18 minutes.
No script's limits or workload were changed. Every run from bab0f14c on is listed here, or under [passing trouble](passing-trouble.md#writers-in-the-queue).

## At cc6f4eae

| Group | Passed | Not run |
|---|---|--:|
| The 10 scripts of outside services | `leader-clock-ahead.py`, `timestamp-type-reset.py` | 8 |
| The 81 older scripts of bugs | brokers-1, connectors-1, 3 and 8, history-2, storage-8, jobs-1 to 5 | 70 |
| The 43 rows of `testing/fault-scripts` | `remounted-disks`, `false-loss`, `five-one-away`, `unequal-tails`, `unmounted-disks`, `forgotten-fence`, `late-request`, `killed-past-retention.sh`, and `size-limit.sh` for a source | 34 |
| The 12 scenes of [upgrades](upgrade-check.md) | The rolling ones, from all four releases | 8 |
| The 21 scripts of the faults of 0.1.0 | | 21 |
| Going back, tables, logins, tiered storage and the smaller upgrades | | 17 |

The nine of the third row replace the scripts of brokers-2, 4, 5 and 8, K2-4, K2-10, history-4, K2-9 and connectors-4, in that order. So 20 of the 81 have a result at this commit.
The scripts of brokers-3, 7 and 9, connectors-2, 5 to 7 and 9 to 11, jobs-16 and 17, and the second of operator-2 also have [replacements](replaced-tests.md), which were not run.

- **`unequal-tails` could not set up its fault at first,** since no broker died with a batch of its own. Its second run did, and passed.
- **The first upgrades from 0.3.0 and 0.4.0 were ended halfway,** because four at once overloaded eight cores. Neither had failed by then. Their second runs passed.
- **The four stopped upgrades were begun, and ended after three minutes,** since they starved other checks. They count as not run.
- **No script that depends on chance has its three clean runs.** brokers-1, 5 and 8 and history-4 have one each. brokers-6, history-1 and guards-2 have none.
- `timestamp-type-reset.py` counted 2,182 window results where about 750 are due, and 5,335 answers where 3,000 are. That fits a job which is still catching up after its restart, and `verify` passed.

## At earlier commits

| Commit | Script | Result |
|---|---|---|
| 237ab88f | core-1 to 9, and the rolling upgrade from 0.4.0 | All passed. |
| 237ab88f | The upgrade's scene `migration` | **It failed.** The script's own client got `FENCED_LEADER_EPOCH` while it watched the ledger, and does not retry. `migrate` succeeded, but no output was judged. |
| bab0f14c | Both scripts of clocks | They passed. |
| bab0f14c | `connection-rate.py` | **One run of three failed,** with 180 s where 125 are allowed. 237ab88f has the fix, and three runs with it passed. |
| bab0f14c | Going back: `store-put-back`, `sinks-lost`, `new-answers-lost`, `kept-disk`, `kept-old-backup` | All passed. |
| bab0f14c | The group that begins with `upgraded-source` | **It failed** in its first scene, since the stock broker did not start within 60 s. |
| bab0f14c | The groups that begin with `forced-later` and `forced-timer` | **Both failed,** in `forced-bridged` and `forced-timer`. A plain `skip`, which should be refused, did not end in 150 s. |
| bab0f14c | The groups that begin with `source-hole` and `kept-copies` | They were cut off after 900 s. Three scenes of each had passed. |

The two `skip` commands hung in the same three minutes, on the same starved cores, while both clusters' brokers timed out too. Starvation is the likely cause, but it is not proved, and neither scene was run again.

No run showed a wrong or missing output.
