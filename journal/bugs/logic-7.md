# logic-7: workers accepted inputs that `JobTester` rejects

- **Found by** the outside test of users' jobs.
- **How it showed.** A lookup of null in `Set.of` or `Map.of` threw in tests, and on a worker dropped or mispriced a charge.
- **Cause.** The stand-ins that fix the order were plain linked sets and maps.
- **Fix.** From rules 6 on, `OrderRewriter` passes each result through `FixedOrderLookups`. They stay behind the JDK's unmodifiable wrappers, which codecs and guards already know.
- **Cost.** Making such a set or map copies it once more.
- **Test.** `NullLookupsTest`
