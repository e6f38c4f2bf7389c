# resized-1: a resize did not go together with added stages, or with a later restore

`experiments/resize-promises` found these before `resize` was released. The simulator never gave one job both a resize and a new stage.

| Steps | Effect | Cause |
|---|---|---|
| A resize, and then an upgrade that adds a stage | Every coordinator crashed at its start | The new lanes looked for their time in the takeover. |
| An upgrade that adds a sink, and then a resize | Every worker crashed | The divided bins did not say how many channels they had. |
| An upgrade that adds a stage, and then a resize | That stage would lose its state. This was found by reading. | Its lanes still counted as added, and so began empty. |
| More lanes, and then a restore with a compacted sink | Every number of lanes was refused. This too was found by reading. | The sink demanded the first number, and the source the present one. |

A stage now counts as added only until a resize gives it a first state, and until then has no splice (`AddedStagesTest`). A restored job that takes over a compacted sink keeps the sinks' partitions, as a resized one does (`JobRestoreTest`).
