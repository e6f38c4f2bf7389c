# K2-13: the patched sync and the comparison of disks were only partly proved

- **Found by** the review of the journal's known defects. No failure had been seen.
- **The wait of 30 s** for an absent leader was a judgement, and is gone: see [brokers-2](brokers-2.md). `CatchUpTest.noReplicaMayBeAbsentUnlessAnOperatorSaysSo` shows it.
- **The sync** has since been through the outside test of the brokers, which dropped unsynced writes on ext4 images, with rolled segments. In 12 rounds of mixed faults all 69,742 acknowledged
  inputs had one output. That test found [brokers-1](brokers-1.md). Torn blocks within a synced write have still not been tried.
