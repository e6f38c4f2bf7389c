# dashboard-13: The latency chart leaps when input resumes

- **How it showed.** The starter job got one record, none for about 50 s, and then 500 a second from kcat. For the first second the chart's p99 was about 50 s. It was seen once, and every output was right.
- **Cause.** It has not been traced. No record of that load was so old, so the figure probably includes the silence.
- **Open.** It has no test.
