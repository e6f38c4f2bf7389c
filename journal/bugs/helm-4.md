# helm-4: A paused drain held up a worker's stop, and nothing said so

- **Found by** the outside test of the operator's tools.
- **How it showed.** `node stop` of a worker whose drain was paused handed nothing over, and `status` listed no problem.
- **Cause.** The bins of a paused drain are not planned again, so that the pause holds. The worker waits for `leave-timeout`, and no message covered that.
- **Fix.** `status` lists a problem that names the plan to resume. `node stop` asks for a worker's problems every 5 s, and prints each once.
- **Cost.** None. The pause still holds, and the worker still waits.
- **Test.** `PlanningTest.aPausedDrainThatHoldsUpAStopIsAProblem`. What `node stop` prints was checked on a real cluster only.
