# K2-6: Input is trimmed behind a checkpoint with wrong bytes

Open. Found by a reading of the journal. [K1-25](K1-25.md) has the same cause.

A sweep reads back only as much as its rate allows, so a lane with wrong bytes counts as whole until that file's turn.
Trimming later would not help: both kept checkpoints share old files, whose input is long gone, and bytes can go bad just after any check.
Only a second copy helps. The owner's disk is one, and [K2-5](K2-5.md) keeps those of earlier owners for longer. No change to the sweeps was tried.

Test: `RepairTest`, expected to fail.
