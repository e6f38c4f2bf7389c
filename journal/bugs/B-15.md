# B-15: `verify` cannot judge a job that kept its state or had its time set back

**Open.** `verify` gives no false verdict here. It says why it cannot judge, and exits with 3.

- **Found by** the review of weakened promises.
- **After `--keep-state` or expired output,** no program can judge the past. The state rests on input of which no copy is left, or the output that should be compared is gone.
- **What could be built.** A reference could give records their new times after `set-time-back`, and a check could begin at a savepoint from after the acceptance.
  A check from a savepoint still reads all earlier input for its times and copies, and would take the copy of a lost record for a fault. Neither was attempted.
- **Test.** `LossCheckTest.aJobWhoseTimeWasSetBackIsJudged` is expected to fail.
