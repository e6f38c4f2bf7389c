# splice-7: the format and the rules could rise in the middle of a resize

- **Found by** reading the code, before any release could show it.
- **How it showed.** In the simulator, a job of format 5 got format 6 and a version with the sixth rules while it was being resized.
- **Cause.** Each layout's leader raised both by itself, so the two would have begun the new rules at different times, and computed different results.
- **Fix.** Neither rises until the resize has failed or taken over. The successor gets the former layout's format with the operators' choices.
- **Cost.** A rolling upgrade is complete only after the resize.
- **Test.** `ResizeProgressTest.theFormatAndTheRulesRiseOnlyAfterTheTakeover`.
