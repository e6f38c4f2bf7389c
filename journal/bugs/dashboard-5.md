# dashboard-5: A late lookup replaced a later one

- **Found by** the outside test of the dashboard.
- **How it showed.** The first key's answer replaced the second's, and named no key. An answer also stood as current after its owner had died (dashboard-6).
- **Cause.** Lookups were not numbered, and answers had no key or time.
- **Fix.** Only the latest lookup is shown, with its key and its time.
- **Cost.** None.
- **Test.** `DashboardTest.aLateAnswerDoesNotReplaceThatOfALaterLookup`
