# jobs-3: a new constant was rejected by the next stage

- **Found by** the outside test of users' jobs.
- **How it showed.** A broker was paused as an upgrade added an enum constant to a value between stages. 519 of 10,000 good entries were rejected.
- **Cause.** An exchange begins a version when its last sender has. Until then the old version reads what the punctual senders wrote with the new one.
- **Fix.** Such an upgrade is refused: a constant, a case, a Protobuf enum value or a member of a `oneof`, in the keys or values of an exchange (`Form.Addition.WITHIN_A_STAGE`).
- **Not chosen.** Beginning the exchange first. Its own lanes can hear late too, and a sender that adds up totals must not be behind it.
- **Cost.** Those types can no longer grow between stages. They still can in state and in sources.
- **Test.** `UpgradeMeaningTest.whatTheOldVersionMayHaveToReadGainsNoConstantOrCase`
