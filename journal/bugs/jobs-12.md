# jobs-12: reads within one input took quadratic time, so a good record was rejected

- **Found by** the outside test of users' jobs.
- **How it showed.** A record that named 100,000 articles, with one `get` and one `put` for each, was rejected after 10 s.
- **Cause.** `StepCells` searched all of the input's earlier writes for each read. `StepWindows` did the same for its windows.
- **Fix.** Past eight writes, both look them up by hash (`HashChains`). The script now counts all articles.
- **Cost.** 12 to 24 bytes for each write, while such an input runs.
- **Test.** `LargeInputsTest.anInputMayReadAndWriteAsManyEntriesAsItsChangesHaveRoomFor`
