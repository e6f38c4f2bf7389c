# demotions-1: one long stall gets a worker demoted

**Fixed.** It cost a takeover, and changed no result.

- **How it shows.** With a load of 150 to 230 on 32 cores, two tests failed once each. In both, the leader had demoted a worker that was 2.2 or 2.6 s behind its standbys, about 45 s after the cluster's start,
  and then evicted it for not releasing its bins. `SecuredClusterTest` found no released tenure. In `UserFaultsTest` one of 200 steps did not complete, probably for that reason.
- **Suspected cause.** An owner's first output runs code and opens connections that its standby does not need. That was not traced. Warming those paths at the start should end it.

Ended by [two rules](../slow-workers.md#stutters-single-stalls-and-cold-code): a process is not judged until it has had input for 15 s, nor just after a single stall. Both have a case in `DemotionTest`.
A worker that is late again and again on a starved machine, while its peers are not, is still demoted.
