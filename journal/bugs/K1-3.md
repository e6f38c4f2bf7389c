# K1-3: a trimmed exchange hid that an input had succeeded

- **Found by** the simulator, in 1 of 900 poisoned seeds. Those were then made to keep their exchanges.
- **How it showed.** A job stood still for longer than `input-retention`. A successor found no record of an input, and rejected it, although a later stage applied its records.
- **Cause.** An exchange was trimmed up to its checkpoints, whose agendas hold records that the frontier has not passed.
- **Fix.** An exchange also keeps all that was appended from its checkpoints' logical time on, less the brokers' skew (`Needs.keptFromMs`). That is the waiting records and a frontier for the rest.
  Poisoned seeds trim exchanges again.
- **Cost.** A job that stands still or replays history keeps its exchanges until its time has caught up. Each round of trimming asks the brokers once more.
- **Tests.** `TrimmedExchangeTest`, `TopicsTest.trimmingSparesWhatComesFromATimeOn`.
