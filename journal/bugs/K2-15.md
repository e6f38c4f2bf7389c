# K2-15: a loss that nobody saw stopped bins for good

- **Found by** reading the manual. It was shown in the simulator, and not on a cluster.
- **How it showed.** The replay of what was left differed from what had been sent. Its bins stopped as not deterministic, and `accept-loss` had nothing to accept.
- **Fix.** While no other loss is open, `accept-loss` lists such bins, and with `--yes` has them go on from their checkpoints. Their output is sent anew from the first record that differs.
  Other bins repeat nothing, and no origin's offset is raised. Nothing is recorded unasked, since a job that is not deterministic looks the same.
- **Cost.** A field each in a logbook's entry and in a rewind, in format 4.
- **Test.** `AcceptedLossTest.binsThatALossStoppedUnnoticedGoOnOnceThatIsAccepted`
