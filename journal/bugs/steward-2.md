# steward-2: after two restores in a row, neither could be undone

- **Found by** reading, and by the outside test of upgrades and restores.
- **How it showed.** Kafka went back to before both final savepoints. `up --undo` refused each of them, so the lost input stayed in the state.
- **Cause.** The undoing demanded that the present job came from the very savepoint that it was given.
- **Fix.** It follows the chain of restores back to that savepoint. [witness-5](witness-5.md#later-restores-and-resizes) has the design and the cost.
- **Test.** `JobRestoreTest.twoRestoresAndAResizeAreUndoneAtOnce`.
