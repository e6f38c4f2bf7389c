# K1-2: after a late handoff, an exchange knew a time beyond the cut

- **Found by** reading the journal's open ends. No seed or cluster has shown it.
- **How it showed.** In a rig, events passed a timer, the owner reported the frontier 40 for an exchange that no timer feeds, and it then released the bin before that.
  A successor that rejects an input in between may send records which the receiver drops as repeats.
- **Cause.** Only output kept a bin until its timers had fired. A report counts on its inputs just as much, and the leader may append it after the successor has looked.
- **Fix.** A reported frontier counts as sent (`Ownership.onReported`). No cut lies before it, also where the bin is released while it loads again. Its owner rejects no input before it either.
- **Cost.** Each new report visits the cursor's bins. In a stage with such an exchange, a bin that cannot fire a timer now changes hands by a fence after 5 s, as one with output did before.
- **Test.** `ReportedFrontierTest`.
