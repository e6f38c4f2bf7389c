# The kernel and the features

Every feature had added its questions to the same few classes. `LaneLedger` had 1,059 lines and 38 fields, `Move.prepare` was one ladder of 21 arms,
and ten packages of `core` formed a cycle. All changes here are refactorings. None alters what is stored, sent or decided.

## The ledger's parts

`LaneLedger` keeps its one exhaustive `switch`, its `Snapshot` and its public methods. The state and the rules went to seven parts.

| Part | Says | Asks |
|---|---|---|
| `OwnershipPart` | Who owns and follows each bin, and from which checkpoints | Nothing |
| `OutputPart` | Where each bin's output has got: cuts, marks, fences and open senders | Ownership |
| `RejectionPart` | Which inputs are rejected, stuck or hedged past | Ownership and the open senders |
| `LossPart` | How the lane has gone back | Nothing |
| `SavepointPart` | How far a savepoint is | Ownership and losses |
| `ResizePart` | Whether the lane has taken over from a former layout | Ownership |
| `BridgePart` | How far a bridge has copied | Losses |

Hedges share a part with rejections, because each is judged by the other. Callers still ask `LaneLedger`, which costs it about 30 methods of one line,
and the eight files together are half as long again as the one was. Handing the parts out would save those methods, but would show every caller the rules that change them.

To check it, the simulator's whole story of a seed, with each ledger record, verdict, summary and output, was compared byte by byte before and after.
All 27 seeds that were tried gave the same 308,074 lines. Fourteen were runs with everything, and five had losses.

## A move's preparation

`Move.prepare` now asks `reasonToGiveUp`, then `waitForDestination`, then `waitForTurn`, and commits if none has an answer. The arms kept their order.

## The cycle

By `jdeps`, 41 of the 113 edges among the packages of `core` lay within one cycle of `bridge`, `ledger`, `log`, `logbook`, `model`, `resize`, `savepoint`, `state`, `table` and `wire`.
Now none does, and `ArchitectureTest` fails for a package that is missing from its order, or that uses a later one. Four seeds gave the same story before and after the classes moved.

The cause was nearly always the same: a feature's package held both its machinery and the values that job records and ledgers store for it.

| Edge | Remedy |
|---|---|
| `log` to `model` | `Clock`, `Moment`, `KeyHash` and `BinSet` went to the new `base`. |
| `model` and `ledger` to `resize` and `savepoint` | What a job's record holds went to `model`, with `Splice`. What only a ledger holds went to `ledger`. |
| `ledger` and `resize` to `bridge` | `Progress` and its values went to the new `progress`, once they named no ferry and no layout. `FerryFence` went to `wire`, and `ForwardingReader` to `log`. |
| `resize` to `ledger`, in `Predecessor` | `Rewind` is a record of `model`, and `InheritedRewinds` converts. |
| `savepoint` to `logbook`, `bridge` and `resize` | `Handover` and its helpers went to the new `restore`. |

Putting `model` below `log` would have saved the package `base`. But `Layout` and `LaneLogs` ask a `Log` for partitions, and `KeyDigests` reads a `Slice`.

The order does not make the kernel ignorant of features. `model` and `ledger` still name their stored values, as they must while one job record and one summary hold them all.
`calls` and `adoption` come after `worker`, whose `AckBarrier` and `EvictionCheck` they use.

## Why `api` keeps its inner packages

`graph`, `guard`, `sharing`, `table`, `registry`, `json` and `fields` were to leave `api`. They stay, for two reasons.

- **They cannot leave the module.** The classes that jobs use import all seven: 37 of them import `graph`. Five of the seven import those classes in turn.
  A second module would form a cycle with `api`, or `api` would depend on it, and jobs would see it as before. `testkit` needs them too, and depends on `api` alone.
- **A new name would show in old jobs' output.** Before the sixth rules, a job's stack traces keep Tidewater's frames, so a job that sends one replays differently once a frame's class is renamed.
  `ClassHomes` and `JobTraces` also go by the prefix `dev.tidewater.api.`, to decide which loader has a class and which frames are the job's.

