# K2-49: an event whose copy is lost can have its output twice

**Open** only where the lane has no last checkpoint.

- **Found by** reading the journal: an invariant of the simulator leaves copied events out.
- **How it showed.** A home lane lost a copy that had had its output. The original was copied again, got another time, and had a second output.
- **Fix.** The last checkpoint of [late-3](late-3.md). The bin then drops the second copy.
- **Test.** `AcceptedLossTest.anEventThatIsCopiedAgainHasOneOutput`

## Still open

If the owner has ended too, a record that was late or stamped ahead gets another time as a second copy. Its output comes twice, and it can fall in two windows. With the worker killed, the script of late-3 had 300 in the windows for 250 inputs.

The first time came from the clock, and only the lost copy held it. Outputs could name their inputs, but a window's result has many. Dropping the second copy would lose it from the state.
An exact answer needs each copy's time in a second log before the copy is sent, which was not built.

`anEventThatIsCopiedAgainHasOneOutputThoughItsOwnerHasEnded` is expected to fail.
