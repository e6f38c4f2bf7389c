# K1-16: Output does not resume on a starved machine

**Open.**

- **Found by** `chaos` on overloaded machines: see [the outside check](../outside-check.md) and [overload](../overload.md).
- **How it shows.** `chaos --job operators` did not resume within 120 s with seeds 70701, 70813, 71013 and 942401, though its outputs were right (also K2-19). In one run a live worker had no bins while five steps stayed pending (K1-17). Beside busy loops, workers were evicted up to 23 times (K2-18), and 16 rejects came after the check had given up (K2-34). Healthy workers are also evicted around starts (K2-31).
- **Cause.** A starved worker looks like a dead one, and each eviction throws a replay away. K1-17 and K2-34 were not traced, and may have other causes.
- **What was tried.** Earlier changes to eviction did not cure it. No fix was tried for 0.4.0.
- **Test.** None that is expected to fail. It has shown only under load.
