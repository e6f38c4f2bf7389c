# loops-2: a 0.3.0 worker rejected a good input that ran beside a loop

- **Found by** the outside test of the fix to [plain-3](plain-3.md), which caused it.
- **How it showed.** In a rolling upgrade, a slow good input was rejected without being run, since "it was under way when another hung".
- **Cause.** Such calls were recorded in format 3. Release 0.3.0 ignores `isCrowded`, and takes two workers' records as proof.
- **Fix.** They are recorded only from format 4 on, as are waits that run too long. [loops-1](loops-1.md) gives the cost.
- **Test.** `NeedlessRestartsTest.olderNodesReadOfNoBystander`
