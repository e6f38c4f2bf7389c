# chest-6: a final savepoint stops a source's output while it waits for a bridge

**Partly open.** No result is wrong.

- **Found by** the outside test of the operator's tools.
- **How it showed.** A job had a source, and a bridge with an hour's lateness. `savepoint --final` stopped the source's output within seconds and then stayed at 0 B, while `status` listed no problem.
- **Cause.** A savepoint has one logical time. It cannot lie before the present, which the source has passed, and the bridge gets there only after its lateness.
- **Fix.** `status` names the bridge, how far it has to go, and how to cancel.
- **Still open.** The source's output stops that much sooner than the bridge's. Letting it go on would repeat output after a restore, and hurrying the bridge would make prompt records late. Each stage would need a time of its own, as in a resize's pause. That changes what a savepoint means to every reader of it, and was not tried.
- **Test.** `LateBridgeSavepointTest`, whose second case is expected to fail.
