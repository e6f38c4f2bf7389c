# witness-3: a long replay for an offline savepoint halted if a source had gained partitions

- **Found by** a rerun of the outside check of the promises. It was in no release.
- **How it showed.** A source got more partitions, and the job was stopped cleanly. `savepoint offline` stood still for two minutes and failed. The script had first shown [backup-12](backup-12.md), but this was another bug, which needs no table.
- **Cause.** A writer halts a lane whose source has grown, at its first heartbeat after it has heard of the job's losses. Since the fix of backup-12 the replay's writer hears of them too. So a replay got through only if it ended before that heartbeat.
- **Fix.** `SandboxLog` shows the lane's topic with the partitions that the job knew. The command still judges the added partitions by their records.
- **On a real cluster,** the command stalled before the fix, and succeeded three times in a row after it.
- **Cost.** None.
- **Test.** `OfflineSavepointTest.aLongReplayGoesOnAlthoughTheSourceHasGainedPartitions`
