# times-3: A source with `.bridge.` in its name is taken for a bridge's topic

**Open.**

- **Found by** the outside test of the fixes to events' times.
- **How it shows.** Another job that bridges it gave 1,743 outputs for 1,000 events. It takes misplaced records, in a source that is not its job's first.
- **Cause.** `Leftovers.isForward` goes by the name, so the fix of [connectors-1](connectors-1.md) misses it.
- **What was tried.** No fix yet. A bridge's copies and a source's forwards have one form.
- **Test.** `LeftoversTest.whateverItsName` is expected to fail.
