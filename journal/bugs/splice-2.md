# splice-2: a loss around a resize's takeover

Each layout has restore points of its own. A loss before the new layout's first one therefore has nothing to go back to, and if Kafka goes back past the takeover, the job stays stopped.
This was found by reading. No run has shown it, and it has no test.

A later reading found that `accept-loss --keep-state`, after a resize that added lanes, forwards records from before the takeover again, so that they count twice.

A fix that has not been fully checked is in `experiments/resize-fixes/splice-2.patch`. It applies to 3fef833d.
