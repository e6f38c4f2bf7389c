# storm-3: a new leader reported old evictions as new

- **Found by** the outside record of clients' requests.
- **How it showed.** `status` dated them at the election.
- **Cause.** A lane that opens dooms every writer which its ledger has evicted.
- **Fix.** Those count as left over, which `status` does not list.
- **Cost.** None.
- **Test.** `StatusViewsTest.aNewLeaderListsNoEvictionThatAnEarlierOneMade`
