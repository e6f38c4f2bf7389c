# The last checks of 0.6.0

**Not every check passed, and one run lost confirmed input.** The checks ran side by side on one 32-core machine, which was therefore not quiet: its load was mostly 70 to 120.
They ran at 3f78c854, or at cb1621e3, which differs from it only by [one fix](bugs/needless-repeats.md).
**The second fix of [lanes-1](bugs/lanes-1.md) came after all of them.** It had only its own outside test, six scripts of producers and brokers, and the test suite.

| Check | Commit | Result |
|---|---|---|
| The 89 scripts of the outside tests of 0.5.0 | 3f78c854 | 84 passed. The other five are outdated. Four cannot set their fault up, and that of lanes-2 judges answers which `accept-loss` abandons. |
| The 61 of `testing/fault-scripts/run` | 3f78c854 | 58 passed. `bad-batch` shows [late-2](bugs/late-2.md). `history-through-kills.sh` had two more late records than it allows, probably because its sender started slowly. `old-and-empty-disks` timed out in its set-up. Those two had passed at e024d987, where `compacted#down` had failed once. |
| The 59 scripts of earlier bugs | 3f78c854 | All passed. |
| Upgrades under load, with a checker of their own | 3f78c854 | Eleven scenes held: rolling and stopped ones from 0.5.0 with resized and restored jobs, its live and final savepoints, and stopped ones from the four earlier releases. In the twelfth, 0.5.0 could not take its offline savepoint. That scene had held at 5a37f674. |
| A record of clients' requests under faults | Both | All three runs held. They left out steps for lack of time. The checker covers 46 of 212 listed promises wholly, and 42 in part. |
| `resize-promises` | cb1621e3 | Seven of nine scenes passed. `brokers` and `declared` passed their resizes, and then ask for a restore that 0.6.0 refuses, since it would move the keys of a compacted sink. `kills` had failed once at e024d987, when a resize took over before its `--cancel` arrived. |
| New seeds of the simulator | 3f78c854 | Two of 12,000 failed: [6204627](bugs/seed-6204627.md) and [6204662](bugs/seed-6204662.md). Four more failed among the next 1,200 or so, in a batch that was cut off: two like the first, [6212874](bugs/seed-6212874.md) and [6213144](bugs/seed-6213144.md). The aim was 20,000. |
| The demo and the first job from a fresh clone, and the demo and the starter project from the archive | Product code of cb1621e3 | All worked. |
| New seeds of the run that has everything | 5b5dccbd, a88aff33 | 19 of 1,100 failed. They showed whole-5 to whole-11 and two faults of the simulator. Four of them still fail, by [whole-10](bugs/whole-10.md) and [whole-11](bugs/whole-11.md). |

## `all-faults.py`

| Seed | Partitioning and steps | Commit | Result |
|---|---|---|---|
| 99004 | java, `lanes restore` | 3f78c854 | Every promise was kept. |
| 99003 | any, `savepoint bins` | 3f78c854 | **Failed** with eight [needless repeats](bugs/needless-repeats.md). With their fix, at cb1621e3, every promise was kept. |
| 97001 | java, `savepoint lanes restore` | 3f78c854 | **Failed.** A slow clock [misdated events across the restore](bugs/clocks-5.md#across-a-final-savepoint). |
| 99005 | any, `restore bins` | cb1621e3 | The first run ended on a fault of the script. With that mended, every promise was kept. |
| 106001 | any, `lanes savepoint` | cb1621e3 | **Failed. 3,830 confirmed records were lost** ([lanes-1](bugs/lanes-1.md)). |
| 106002 | java, `bins restore` | cb1621e3 | Every promise was kept. |
| 106003 | any, `restore lanes` | cb1621e3 | Every promise was kept. |

## Not run

- The latency of moves was not measured again. [The last runs](moves-on-a-disk.md) broke promise 4.
- `geofences.sh`, the fault scripts that need an earlier release, and `sim/mutate` were not run.
