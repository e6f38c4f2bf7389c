# seed-6002294: the check of kept state demanded an input that no bin had ever had

- **Found by** the simulator: seeds 6002294 and 6003644, two of 7,000 new ones, at 5b5dccbd.
- **How it showed.** `KeptStateCounts` said that the state behind `bridged` lacked one input that checkpoints had. Both runs have two accidents, and the operator keeps the state after each.
- **Cause.** The check was wrong, and the engine was right. The times and offsets are those of the first seed.
  1. Input 289 is produced at 5,800 ms, and the bridge sends its copy.
  2. At 5,801.6 ms, every partition goes back. That takes the original, and the copy's lane now ends at offset 67.
  3. The copy lands at offset 67. No bin answers it.
  4. The acceptance has all copies from offset 46 on made again, so bins pass over the old ones. This one has no original left.
  5. Before the second accident, the check notes every record that lies before its bin's checkpoint as part of that checkpoint. It thereby demanded an input that was lost before any bin had it.
- **Fix.** The check no longer takes a record's place as proof if three things hold: the input had not reached its home lane when an earlier accident came, its original is lost, and no sink has ever had an answer to it. It demands all else as before, and uses none of the engine's rules. If the state has such an input after all, it must still count once and have its answer.
- **Cost.** None. The product is unchanged.
- **Test.** `RewindingTest.keptStateMayLackLostInputWhoseCopyWasUnderWay` runs both seeds, which failed before the change.
