# page-3: after a resize, the chart showed latencies that no consumer had

- **Found by** the test of the dashboard in a browser.
- **How it showed.** A second whose p99 had been 48 ms had one of 8.3 s after the resize, although a consumer's longest gap was 208 ms.
- **Cause.** The new layout's leader keeps its own history, which began while that layout was catching up and sent nothing.
- **Fix.** It forgets each second until the takeover, so the chart begins there. That also covers the lag and the rate of those seconds, which were just as false.
- **A failed attempt.** Workers were to take no samples while they are silent. Its test passed without it, because a simulated job catches up within one turn unless its calls take time.
- **Cost.** The chart loses the minutes before a resize, as it does at a change of leader.
- **Test.** `ReportedLatencyTest.aResizesSilentCatchingUpIsNoLatency`
