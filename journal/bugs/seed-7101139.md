# Seed 7101139: each new owner searched the same backlog for a confirmation

- **Found by** the simulator's sweeps for 0.5.0, and traced at 8f96d5ed.
- **How it showed.** Skips seemed never to end. Each did end, but a hang took about 15 s for each of its two restarts, so three hangs missed the limit of 90 s. No output was wrong.
- **Cause.** A lane's first stamp is in doubt until a confirmation follows it. The first owner was slow, so that landed at offset 2,352. The bin hung before its first checkpoint, and every new copy read ahead from offset 0 again, at three records a fetch.
- **Fix.** A writer that has read over 1,000 offsets to find the next settler notes that stretch in the lane's ledger (`Searched`). Later holders read only the record at its end, and search as before if that does not settle their stamp.
  The note decides no time, and an acceptance of losses ends all notes.
- **Not chosen.** The leader could hold the notes, but would lose them with its term. An earlier checkpoint would not help a backlog with several leaps.
- **Cost.** One more kind of ledger record, from format 6 on. A record whose stamp is in doubt looks through at most eight stretches before it starts a search.
- **Tests.** `RepeatedSearchTest` and `SearchesTest`.
