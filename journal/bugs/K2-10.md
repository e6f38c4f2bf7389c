# K2-10: a fenced worker sent again after the brokers had forgotten its fence

Known from the manual. The outside test of the clients' record showed 10 outputs twice, with a paused worker and no leader to renew its fence.
No code can renew a fence while none runs, so such brokers are refused.
The cause, the fix and the tests are those of [history-4](history-4.md).
