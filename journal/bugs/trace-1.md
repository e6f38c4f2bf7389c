# trace-1: A timed move was listed as completed, and never made

- **Found by** the outside check of the clients' record.
- **How it showed.** Of three timed moves of one bin, to B, to C and to B again, the third was completed at the first's time. The bin stayed on C.
- **Cause.** A step counts bins that reach its destination in any other way, also long before its own time.
- **Fix.** An operator's move ends in that way only once its time has come.
- **Cost.** None.
- **Test.** `MoveTest.aTimedMoveIsMadeThoughAnEarlierOneHadBroughtItsBinsToTheSameWorker`
