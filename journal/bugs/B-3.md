# B-3: a job that had accepted a loss could never be resized

A review of the manual's caveats found it. `Resizes` refused any job with an acceptance, also one by `set-time-back` or `skip --force`, because a successor's ledgers began as if nothing had been lost.
The way out was a restore, which stops output while the state is copied.

The successor now gets what those losses still mean (`Bequest`):

| What | Why |
|---|---|
| The number of the last rollback, and of the last that had a source's copies made again | A writer that slept through it may still append copies and frontiers, and both layouts must pass over the same ones. |
| The offsets that kept state has left to new records, and the raised origins in the savepoint | A bin drops a copy unless its origin is higher than any before. |
| The acceptances | They have the holes that were accepted, and the times to which the tables were set back. |
| The former layout's final counts | Its abandoned records stay in the sinks. |

It does not get `Rollback.kept`, and `Rewinds.reusedFrom` leaves inherited losses out. Either would move the new splice to the old loss.

Any acceptance now fails a resize that is under way, so no successor has state from before one.

It costs a job with an accepted loss one more mark of each bin during the takeover's pause. The counts in the resize's savepoint would have spared that, but consumers would have needed a second rule for the output after it.

`ResizeLossTest.aJobThatHasAcceptedALossIsResized` shows it.
