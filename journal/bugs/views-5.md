# views-5: An overloaded worker showed a lag of 0

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** Over half of its statuses had none, while output was 5 to 25 s behind.
- **Cause.** Its reports came only every 6 s, and one of over 3 s ago counted as none.
- **Fix.** The status gives the last reported lag, and adds the report's age once that is overdue. Its load and latency are still 0 then, and so is the chart's lag. Events that a waiting source holds back count as lag too. So does the time by which a report is late, since such a thread only seems to be at the ends of its lanes.
- **Cost.** None.
- **Test.** `StatusViewsTest` and `StraysTest.eventsThatALaneHoldsBackCountAsLag`
