# splice-4: no going back past a takeover

If a loss of input reaches back to before a resized job's first seal, no restore point is whole. `accept-loss` refuses and changes nothing, and the operator has to keep the state.
The first stages' state is then right in the usual sense of `--keep-state`. With no point, the exchanges after a damaged source have to be given up, and their bins may miss surviving input or count it twice.
A job that had not been resized would have gone back, so this is a bug and no assumption. Besides, a lane whose checkpoint is from before the takeover replays in silence, so the former layout's output from that span cannot be replaced. The command refuses until those sinks are named.

| Option | Why it is not built |
|---|---|
| Go back to the former layout's points | Both layouts' files and topics would have to stay for `input-retention`, and the job's record would have to go back too. |
| Go back to the divided savepoint, and move the takeover back to its time | It covers only the minutes of the resize. The takeover is in every ledger and in the job's record, and nothing can change it yet. |
| Keep landmarks of the sources in the takeover | It would let the first state serve for the few seconds until the first seal, and for no earlier loss. |

`ResizeLossTest.aJobGoesBackPastItsTakeover` shows it.
