# K1-18: poisoned seeds that do not settle in 90 s

**Open.**

- **Found by** the simulator's sweeps for 0.3.0. With poison forced, seed 4195699 still misses the limit at 83441dd, and seed 199 passes there.
  Both missed it with the fixes of K1-2, K1-3 and K1-14, where they are other runs.
- **How it shows.** A new owner reads its exchanges, from a failing input's time to its tenure's start, before it rejects that input. Other bins' records pile up there while the frontier waits,
  and each further change of owner reads them again. At three records a fetch, one search took about 25 s. No output is wrong.
- **Considered, and not built.** The takeover's witnesses already cover the bin's own records, so only the highest frontier and totals are needed. The last frontier is not the highest,
  since a new leader may start lower. The receivers' checkpoints know it, but lie in ledgers that the sender does not read.
- **Tried.** The search read only an exchange's last 256 offsets. The decision then came at once, but `RejecterTest.notEvenIfTheExchangesBrokerHadAWrongClock` had an input rejected that earlier output counted on.
  Nothing but the exchange records what a fenced writer has sent there, so a shorter search needs the receivers to tell what they have read.
- **Test.** `RejecterTest.aDecisionDoesNotWaitForOtherBinsBacklogInAnExchange` is expected to fail.
