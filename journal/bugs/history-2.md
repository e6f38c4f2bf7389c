# history-2: a key's values changed their order through `keyBy`

- **Found by** the outside check of clients' requests.
- **How it showed.** A stage said "open" for each window's result and "closed" by a timer a second later. After one more `keyBy`, all ten keys had `1 open, 3 open, 2 closed`.
  `verify` passed, since it had the same rule.
- **Cause.** A stage runs its own timers before its records. The next stage sorted by the causes' bytes, which put what an earlier stage's timer caused first.
- **Fix.** From the fourth rules on, what goes back to the deepest stage's timers comes first (`RecordOrder`, and `LaterStages` in the reference). Causes keep their bytes, since they name
  repeats and rejections. Records are still sorted by those, and whole stretches then change places, once their time's rules are known.
- **Cost.** One copy of a millisecond's places, if its records have several origins. Where different stages' timers meet in one millisecond, a job's results can differ from those under the old rules.
- **Tests.** `KeyOrderTest` expects the numbers that the sender gave, from a cluster and from `JobTester`.
