# final-4: A backlog of very slow events gave no output for minutes

- **Found by** the outside test of the fix of [users-6](users-6.md).
- **How it showed.** At 150 ms for each event, four runs had no output for 100 to 165 s. With 16 lanes, healthy workers were evicted for not reaching the log.
- **Cause.** A duty cycle ran at least eight events of each lane, and the log moves only between cycles. A `Lease` lasts 4 s from its question, and the answer and the send take several cycles, so it had always expired.
- **Fix.** A slice looks at the clock after every call, rehearsals included. `Rota` bounds the whole cycle: after 50 ms no slice begins, and the other cursors go first in the next. One call can outlast a lease, so job code rests after a long cycle until the log has answered.
- **On a cluster** of two workers with 16 lanes and 1,600 events of 150 ms, output stood at 46 records for over 90 s, and a worker was evicted. With the fix it rose in every sample, all of it was right, and nobody was evicted.
- **Cost.** A look at the clock for each event and timer, which was not measured. After a cycle of 100 ms or more, also one that a pause caused, job code rests for a tenth of that time, and at most 250 ms. While the log owes an answer, it rests for up to as long as the cycle took, and at most 4 s.
- **Test.** `SlowJobTest` and `SlowCallsTest`
