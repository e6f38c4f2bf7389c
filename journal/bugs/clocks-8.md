# clocks-8: bridged records counted late as a worker's clock stepped

**The fault was in the test's instrument, which stepped only some readings of the clock.**

- **Found by** `chaos --job operators --seed 9 --faults 20` at ede138d9. `verify` gave six findings of `mistimed`: records of a bridged topic counted about 200 ms after their own timestamps. Nothing was lost or doubled.
- **The trace.** The brokers' logs of that run show one turn of the ferry in which every copy has the time 0. A copy gets that if its original seems over an hour in the future, so the bridge's present was days behind for that turn.
- **The cause.** `FaultAgent` redirects calls of `System.currentTimeMillis`, but left method references alone. `BrokerClock` reads the clock through one, so it never saw the step that it exists to take out.
  The rest of the process did see it. So the brokers' times, which are kept as offsets from the node's own, all seemed to have stepped too, and outvoted the leader until two brokers had answered again. No real step reaches one reading and not another.

**Fix.** The agent now redirects method references too. The faults, their sizes, the load and the checks are unchanged. `FaultAgentTest` has both ways of reading.

**Evidence.** `chaos --job operators --only step-worker-clock --faults 24 --seed 9 --rate 1000` ran once with each agent, on the same product. It failed in the same way with the former one, and passed with the new one.

The agent still does not step `Instant.now()`, which the JDK reads natively.
