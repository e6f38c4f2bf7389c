# views-1: `key` showed old state in lanes that wait for frontiers

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** In a later stage, and in a source with misplaced records, it gave 1 of 11 saved events for up to 17 s, against the manual's new promise.
- **Cause.** The fix of [history-3](history-3.md) waits for the lane's end, but there the lane's time is its last frontier.
- **Fix.** The answer carries its logical time, and the command and the page show it. It is still never older than an output. The manual promises all saved input only for a source that waits for nobody.
- **Tried first.** Nothing. To wait for the present would leave a bridge that follows its source's own time with no answer at all.
- **Cost.** None.
- **Test.** `KeyInspectorTest`

**Still open** for later stages: the outside script still got 1 of 11 events there, now with their time. `StraysTest.aLaterStageThatIsFarBehindShowsNoValues` is expected to fail.
