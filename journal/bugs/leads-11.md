# leads-11: an input that was stuck only in the new layout was invisible

- **Found by** reading the code, and shown by an outside test.
- **How it showed.** The resize followed for good, `status` listed nothing, and `retry` found no parked input.
- **Cause.** `status` and the commands reach only the layout that has the output.
- **Fix.** The resize fails and names the input. The successor's other problems are listed once a step has taken a minute.
- **Not chosen.** Passing `skip` through would make the two layouts differ, which fails the resize anyway.
- **Cost.** The resize has to be given again.
- **Test.** `BreakingInputInResizeTest.theResizeFailsIfItHangsOnlyInTheNewLayout`.
