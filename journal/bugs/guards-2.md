# guards-2: `drain --wait` returned early

- **Found by** the outside test of the guards.
- **How it showed.** It exited with 0 at a change of leader, while the worker owned all 72 bins.
- **Cause.** A new leader shows no bins in lanes that it has yet to open.
- **Fix.** The worker counts as empty only in a status that is `running`, where every bin has some owner.
- **Cost.** The command goes on waiting while any bin has no owner.
- **Test.** `OperatorTest`
