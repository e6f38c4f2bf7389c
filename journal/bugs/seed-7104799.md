# Seed 7104799: the simulator's noise looked like another job's copy

- **Found by** the simulator's sweeps for 0.5.0, and traced at 8f96d5ed.
- **How it showed.** A bridge stayed stopped, and 2,325 records were not forwarded.
- **Cause.** The workload gives some records 20 random bytes as their origin header. Here they began with `01 53 59 1a`, which with 16 more bytes is a well-formed origin of a bridge's copy.
  The bridge cannot check another job's signature, so it stopped and asked the operator, as it should. The simulator expected an ordinary event.
- **Fix.** The test was wrong, and the product is unchanged. In a bridged topic, noise that happens to be well-formed gets one more byte. No random draw changes.
- **Test.** `TrafficTest`.
