# views-5: An overloaded worker showed a lag of 0

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** Over half of its statuses had none, while output was 5 to 25 s behind.
- **Cause.** Its reports came only every 6 s, and one of over 3 s ago counted as none.
- **Fix.** The status gives the last reported lag, and adds the report's age once that is overdue. Its load and latency are still 0 then, and so is the chart's lag.
- **Cost.** None.
- **Test.** `StatusViewsTest`

**Still open.** The outside script now finds no lag in 6 statuses of 40, which was not traced. Events that a waiting source holds back do not count as lag either:
`StraysTest.eventsThatALaneHoldsBackCountAsLag` is expected to fail.
