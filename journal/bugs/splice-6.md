# splice-6: after faults, a resize can follow for minutes without taking over

**Open, and not traced.** The former layout goes on meanwhile, and every output was right.

- **Found by** [the outside check](../release-check-0.5.0.md): `all-faults.py RELEASE 99004 --partitioning java --life lanes restore`, in both of its runs, and with seed 97001.
- **How it showed.** The resize was still `FOLLOWING` at the end of the script's two calm minutes, and was then cancelled. `status` listed no problem for that.
- **What may cause it.** A takeover needs the new layout to be level, and both to reach an agreed time within a second. Lack of processor time was our first guess, but the second run had 16 cores.
  In that run a broker was away for over 20 s after its clock was set back, the leader changed, and another broker was called slow 35 s before the end. So the calm was not calm for long.
- **What comes next.** The script does not record why each try was given up. `ResizeRun` has that reason.

Resizes have taken over under load and kills in [other runs](../resizing.md), which stepped no clocks.
