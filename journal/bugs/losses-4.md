# losses-4: an idle job that is killed just after a takeover needs `accept-loss`

**Open.** Found by the outside test of accepted losses. It is the rest of [core-8](core-8.md).

- **How it shows.** An idle job's two workers were killed 1 s apart, and came back after the sink's retention. A loss was reported, and the bins waited. Nothing was repeated after it was accepted.
- **Why.** The first takeover's fence lies after the survivor's marks, which are renewed every 5 s. Once it has expired, nothing tells it from output.
- **What was tried.** No fix. Marking at each fence would only shorten the window.
- **Test.** `ExpiredSinksTest.anIdleJobGoesOnByItselfThoughItWasKilledJustAfterATakeover` is expected to fail.
