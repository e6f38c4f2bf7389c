# K2-14: a large key under a cap of 8 MiB

**Found** in the manual, which said that a record with keys of megabytes that is keyed again stops its writer on such a cluster. No run had shown it.

The engine counts the cause, and so a timer's old key, towards the 4 MiB of a record that it sends to an exchange. A larger one rejects its input, and reaches no broker.
`BinRunnerTest` shows that with keys of 3 and 2 MiB. The engine is unchanged, and the manual's sentence is gone. This was not run on a capped cluster.

The reference run left the cause out, so it expected an output where a cluster gives a reject. It now counts the same bytes.
