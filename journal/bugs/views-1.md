# views-1: `key` showed old state in lanes that wait for frontiers

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** In a later stage, and in a source with misplaced records, it gave 1 of 11 saved events for up to 17 s.
- **Cause.** The fix of [history-3](history-3.md) waits for the lane's end, but there the lane's time is its last frontier.
- **Fix.** In such a lane the answer waits until the lane's time has passed that of the question, and the writer asks the leader for that time. Later stages of a job whose time follows a bridge are exempt, since they might never get there. Each answer names its logical time.
- **Tried first.** Only naming the answer's time. The outside script still got 1 of 11 events.
- **Cost.** Availability: such a lane shows no values while any lane before it is over 3 s behind.
- **Test.** `StraysTest.aLaterStageThatIsFarBehindShowsNoValues` and `KeyInspectorTest`
