# K2-34: Sixteen rejects came after the check gave up

**Open.**

- **Found by** `chaos --seed 1` on two processors [beside four busy loops](../overload.md#two-workers-that-take-turns). The live consumer got the rejects later, so none was lost.
- **Cause.** Not traced. Output did not resume in time in that run either: see [K1-16](K1-16.md).
- **Test.** None of its own. The simulator shows starved workers' output coming minutes late, but no cause that is particular to rejects is known.
