# rows-4: a raised retention hid a deletion after a stop that was shorter than the delay

- **Found by** the outside test of the fixes to tables. It was in no release.
- **How it showed.** It is [inflow-5](inflow-5.md), with a delay of 60 s and a stop of 12 s.
- **Cause.** A feed counted as level while the settled time was ahead of the clock, which it still was at the restart.
- **Fix.** It counts as level only once it has itself read on, to within ten seconds of the present.
- **Test.** `TableFeedTest.norAfterAStopThatIsShorterThanTheDelay`
