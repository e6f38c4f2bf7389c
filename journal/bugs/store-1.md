# store-1: Spare files filled a disk, and a move waited

- **Found by** the outside test of the fixes to the store.
- **How it showed.** With `cleanup-interval = 1h`, moves to and fro filled a worker's disk with replaced files. The next move to it waited with "No space left on device".
- **Cause.** It was new with the fix of [K2-5](K2-5.md). A spare file goes only after a later sweep has found the store whole, and a full disk asked for none.
- **Fix.** A worker whose spare files outgrow their room, or whose write fails, says so in its heartbeats. The leader then begins a round every 5 s. Large lanes still rest between sweeps.
- **Ruled out.** Dropping a bin's spare files when it is restored again: that restore may be of an older checkpoint, because the store has lost the newer one.
- **Cost.** More sweeps while a disk is crowded. While any lane is damaged, spare files still stay on purpose, since they may be what repairs it.
- **Test.** `BackendTest.soTheyDoBetweenRareSweepsOfTheStore`. It and its sibling now take their notices from a real `StoreHealth`, with the bounds unchanged.

## While a lane is damaged

- **Cause.** The leader's notice called only the whole store sound, so one damaged lane kept the spare files of all lanes.
- **Fix.** The notice names the lanes that are not whole (`wholeBut`), and the disk knows the lane of each spare run. Workers of earlier releases ignore the field. What an earlier process left has no known lane, and still waits for the whole store.
- **Test.** `BackendTest.soTheyDoWhileAnotherLaneStaysDamaged` and `RepairTest.aDamagedLaneKeepsItsCopiesWhileTheOthersAreFoundWhole`

## Still open

The damaged lane's own spare files stay, and so do files that they share with other lanes. Dropping those that no notice names was ruled out, by reasoning: a lost manifest hides which runs it needs, so any of them may be a last copy.
`BackendTest.soTheyDoWhileItsOwnLaneStaysDamaged` is expected to fail.
