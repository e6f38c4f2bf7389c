# operator-10: Two jobs that were created at once could share a store

- **Found by** reading the code, in the outside test of the operator's tools. It was not run on a cluster.
- **How it showed.** If two `create`s raced for one store, both could claim it, and a loser's waiting nodes still started on it.
- **Cause.** A claim was a listing and then a write, and nodes never checked it.
- **Fix.** A claimant leaves a bid and then looks for others, so at most one wins. Each node's `ClaimedStore` checks the claim before its first request, and counts another job's store as away. That covers a `store-route` to another job's store too.
- **Cost.** One listing for each store that a process opens. Two rivals can both be refused, and one is then run again.
- **Test.** `RacingCreationsTest`. It expects the refusal at the first use and not on opening, since a node must start while the store is away.
