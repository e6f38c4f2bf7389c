# brunt-1: threads that a stuck input's try held were evicted as dead

- **Found by** the outside test of the fixes for stuck inputs. The fix for [J-6](J-6.md) had caused it.
- **How it showed.** A good input waited 28 s for a task in the job's pool. Ten seconds into its second try, the worker's other threads were evicted with "no heartbeat".
- **Cause.** A held thread sends no heartbeat, and its link repeated the last one for more than ten seconds only if the thread itself was in a timed call.
- **Fix.** A thread that `LoneTry` holds is excused in the same way. The hold ends after 45 s at the latest.
- **Cost.** The held threads keep their bins, so their keys wait until the try ends.
- **Test.** `LoneTryTest`.
