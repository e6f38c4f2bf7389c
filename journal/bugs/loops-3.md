# loops-3: plain loops restart owner and standby, and stall other keys

- **Found by** the outside test of the fix to [plain-3](plain-3.md). It is the measured cost of the fix to [feeds-3](feeds-3.md), and part of [K1-38](K1-38.md).
- **How it shows.** On two workers, eight loops in 8 s cost 13 restarts and held keys up for as much as 108 s, where they had cost no restart and 32 s. That is one run each, on a loaded machine. Nothing was lost or wrong.
- **Cause.** Owner and standby pass the limit together ([K2-29](K2-29.md)), so bins replay from a checkpoint. Each process decides only one of several loops.
- **Kept.** Without the restart, a good input that polls a task can be rejected, and later inputs can see half changed fields. Those are worse than a wait.
- **Test.** Those of K1-38 and K2-29 are expected to fail.
