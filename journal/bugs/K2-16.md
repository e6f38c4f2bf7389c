# K2-16: Older checkpoints from a restored store are not used

Open. Found by a reading of the journal, and shown in the simulator.

The ledger keeps only a bin's current, previous and pinned checkpoints. With those gone and the lane's start trimmed, the bin waits, and gives no wrong answer.
A fix needs the older checkpoint's offset, which no manifest holds, and a ledger that accepts it as a base (`BinStatus.keeps`). That would change how
existing ledgers read, and was not tried.

Test: `RestoredStoreTest`, expected to fail.
