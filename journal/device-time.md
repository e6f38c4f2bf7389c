# Results by a device's own time

## The problem

A telematics job had to write its trips by hand. `orderBy` followed by `sessions` sent all of a late upload to `late()`. A map could not be read in order, so each vehicle's trips were one list. A timer could not be cancelled,
so one vehicle at 1 Hz held 303 items. A trip that had been sent could not be withdrawn, and a window that opened again gave only the late part of its total. Twelve of NEXMark's queries were awkward.

## The choices

Everything is in the library, over entries and timers. So no format changed, and moves, savepoints and `verify` needed nothing new. None of the other options was built.

| Question | Chosen | Other options |
|---|---|---|
| How is a map read in order? | A B+ tree of keys, in pages of 32 that are entries of the same state. A put among 20,000 keys decodes at most 20 of them. | A range read in the store would have to work with cold cells, a call's own writes and stopped calls. A skip list or a binary tree costs a read, perhaps from disk, for each comparison. |
| How is a timer cancelled? | A timeout is an entry and one timer, which is set again if it fires too early. One that is put off 600 times holds 2 items. | Marks on cancelled timers double the pile. One timer for a key's whole queue makes a rejected call lose all the later ones. Removing from the agenda means rewriting its pages on disk. |
| When is a session sent? | After a gap of logical time in which nothing joined it, so an upload gives one result. | At its end by the device's clock, each fix of an upload would be sent and withdrawn. |
| When is it withdrawn? | As soon as a value joins it. | Waiting for the replacement leaves no hole for consumers, but the session must carry every result that it swallowed, which is unbounded. |
| When is a total forgotten? | When the declared lateness admits no more values for it. Later values go to `late()`. | The first sketch kept it for a time after it was sent. A value after that would start a partial total, which replaces the whole one in a compacted topic with no sign. |
| When does a window join give a pair? | At its later value. | At the closing, one timer makes all pairs, and one rejection loses them all. |
| Has `flatMap` a name? | Yes, since it is a keyed function. | A nameless one needs a new kind of node in the engine and the reference. |

A timeout that is brought forward leaves its old timer until that one's time.

The engine needed one change. A worker repeats a call whose shared value changed only if it knows that the stage shares values, and it knew that only of its own windows. The reference always repeats.
I guessed that an aggregate which changes its value would show the difference in the simulator, and it did not. Only a constant that fills a field on demand does, which `ReadersTest` now has.

## What was checked

Each operator is compared with a model that keeps every value. Six faults were put in by hand, one in each of six classes, and each failed its test. `OwnTimeJob` passed 300 seeds, with faults, cold state, savepoints and restores among them.

The telematics example has 90 lines of code, or 110 with its index of fences, against 167 for the job by hand in the same formatting. That is 54% and 66%, so the aim of a half is missed.
It also withdraws trips, corrects top tens and reports speeding, which that job did not. It reads JSON, and neither count has that job's codec for a schema registry.

`geofences.sh` ran the example at 1,000 fixes a second on four busy cores, through moves, kills, an upgrade and a restore. `verify` passed twice. A model in Python agreed with all 272,764 trips, after 21,039 withdrawals,
and with every alert. It found 24 of 3,888 top tens wrong. The example kept one best speed for each vehicle and window, as the job by hand did, so a vehicle that changed fleet counted in only one.
It now keeps one for each fleet. A unit test shows that, but the script has not been run since.

At the script's usual 5,000 fixes a second, the cluster was 23 s behind soon after its start, and the run was given up. The cause was not traced.
The reference takes 16 to 63 µs for a fix, by its settings and warmth. The whole job has not been tried at 50,000 a second.
