# users-6: A backlog of slow events got healthy workers evicted

- **Found by** the outside test of clients and connectors.
- **How it showed.** With 6 ms for each event and 16 lanes, a burst of 16,000 events caused evictions in four runs of four. One run gave no output for 150 s.
- **Cause.** Each lane got a slice of 512 items before the next heartbeat or append, however long those took.
- **Fix.** A slice also ends after 50 ms. The script then had all its output after about a minute, with no problem in any of its five samples.
- Slower events needed a further fix: [final-4](final-4.md).
- **Cost.** See final-4, which replaced the looks at the clock.
- **Test.** `SlowCallsTest`
