# Needless repeats after a loss

- **Found by** `all-faults.py` with seed 99003, in the last checks of 0.6.0.
- **How it showed.** After all disks had gone back, eight right records of a few keys came twice, although no key's order needed that. The manual's rule drops the first copies, so the output that stood was right.
- **Cause.** A replay [repeats a key's later records](../order-of-repeats.md) once it has sent one again. It remembered those keys by one bit each among four million, so it mistook about one key in a thousand for another.
  That fits the count, but we did not trace those eight records.
- **Fix.** `KeyFilter` sets three bits for each key, in the same memory. A mistake is still possible, and becomes common once a lane has sent some hundred thousand keys again.
- **Cost.** Two more bits to look at for each doubted output of a replay, and nothing for other events.
- **Test.** `KeyFilterTest`, which failed before the fix.
