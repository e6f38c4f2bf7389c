# B-6: an acceptance deleted live keys without a word

- **Found by** a review of the manual, which listed it as a caveat.
- **How it showed.** As [J-5](J-5.md), when the job is down for longer than the lag.
- **Cause.** A `Withdrawal` cannot tell a new key from one whose value was compacted, and nothing can bring that value back.
- **Fix.** If abandoned output is old enough to have been compacted, `accept-loss` refuses until the sink is named in `--give-up`. It goes by the lag that the sink had when the hold began. `set-time-back` asks too. Kafka compares a record's stamp with its broker's clock, so the check adds the most that the clocks can have been ahead: the furthest lane's time, less that of the restore point.
- **Cost.** It also refuses if Kafka happened not to compact.
- **Test.** Those of J-5, `WholeRecordsTest.settingTimeBackNeedsConsentAfterALeapBeyondTheLag`, and `going-back/compacted` with `down`.
