# seed-748: an added source's early records lost their timestamps and headers

- **Found by** the simulator, with seed 748.
- **How it showed.** A savepoint had waiting records of an added source without their timestamps and headers. A version that reads those with `records()` would have lacked them too.
- **Cause.** An added lane begins under the rules that its job was created with. In a job from before 0.6.0, those keep a waiting record's envelope only if the version in force reads it, and that version lacks the source.
- **Fix.** A lane that waits for its source's first version always keeps envelopes. Only 0.6.0 makes such lanes, so no earlier input replays otherwise.
  The same seed then showed a second case. Under rules before the fourth, the copy of a misplaced record has no time of its own, and its home rejected it for lack of a version. Such a copy now waits too.
- **Cost.** None in steady state.
- **Test.** `ReshapingTest.earlyRecordsKeepTheirHeadersInAJobOfAnEarlierRelease`.
