# resend-1: undoing a resize dropped retried rejects

- **Found by** the simulated run that has everything, which then excused it. Without that excuse, four of 100 seeds with retries failed.
- **Cause.** `rejects retry` appends a bridge's reject to its key's lane. If a loss undoes the resize that added this lane, the bridge makes its copies again in the former lanes. Nobody moves a record that is no copy.
- **Fix.** While the leader keeps a former layout, the command leaves out the rejects that belong in a bridge's added lanes, and says when to give it again. The same 100 seeds pass.
- **Cost.** Those rejects wait for `input-retention` after a resize that adds lanes.
- **Not chosen,** by reasoning. Sending them to the former lanes needs forwarding in a bridge's lanes, which nothing else uses. Having the acceptance move them adds to the handling of losses.
- **Tests.** `RejectSorterTest` and `WholeRunTest.anUndoneResizeDropsNoRetriedReject`
