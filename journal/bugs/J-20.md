# J-20: Recovery under load took over two minutes

**Open.**

- **Found by** the outside check, with [all faults](../all-faults.md) and [for release 0.5.0](../release-check-0.5.0.md).
- **How it showed.** A second replay took over two minutes (seed 93001), a job fell 465 s behind with two steps pending (98002), and a resize's savepoint took 156 s (99005).
- **Cause.** Not known. None of them was traced, and they may have different causes. The machines were busy.
- **Test.** None. A simulated job that is given too little of the processor is late too, but that does not show what held these runs up.
