# B-15: `verify` could not judge a job that kept its state or had its time set back

**Open** in part. `verify` gives no false verdict here. It says why it cannot judge, and exits with 3.

- **Found by** the review of weakened promises.
- **Cause.** The reference knew the leader's rulings on stamps, but not the ceiling that `set-time-back` puts on them.
- **Fix.** It takes a ceiling as one more ruling, so a source's record counts at the next stamp below it. A job whose output then equals the reference's passes. The fleet job did so on a real cluster, after a leap of eight days.
- **What is left.** The reference does not know the new times of bridged records, tables' changes, upgrades and handoffs. A finding after `set-time-back` could be its own fault, so `verify` names it and declines.
- **After `--keep-state` or expired output,** no program can judge the past. The state rests on input of which no copy is left, or the output that should be compared is gone.
  A check could begin at a savepoint from after the acceptance. But it still reads all earlier input for its times and copies, and would take the copy of a lost record for a fault. That was not attempted.
- **Tests.** `AfterSetBackTest`, whose case `andIsCalledAFault` is expected to fail, and `testing/fault-scripts/clocks/time-set-back.sh`
