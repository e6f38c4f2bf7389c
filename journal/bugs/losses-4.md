# losses-4: an idle job that was killed just after a takeover needed `accept-loss`

- **Found by** the outside test of accepted losses. It is the rest of [core-8](core-8.md).
- **How it showed.** An idle job's two workers were killed 1 s apart, and came back after the sink's retention. A loss was reported, and the bins waited.
- **Cause.** The first takeover's fence lay after the survivor's marks, which are renewed every 5 s. Once it had expired, nothing told it from output.
- **Fix.** `Fenced` says from which offset each sink holds only the leader's markers, whichever lane they are for. A bin whose scan would begin among them begins after them.
- **Cost.** A field in `Fenced`, which older releases ignore.
- **What is left.** A marker that was written twice is known only once. If the leader ends too, a lane does not know the markers that other stages' lanes put behind its own. Those cases are as [K2-9](K2-9.md), and repeat nothing.
- **Test.** `ExpiredSinksTest.anIdleJobGoesOnByItselfThoughItWasKilledJustAfterATakeover`. The script passes.
