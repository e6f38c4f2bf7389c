# eras-1: a resize dropped a keyed table's changes

- **Found by** the simulator's whole runs: 6 of the first 120 seeds, each with a resize. No release had it.
- **How it showed.** A join gave a key's former row until that key's next change. It took no fault and no loss.
- **Cause.** The fix of [wire-7](wire-7.md) orders a key's changes by era and then by offset. The era was the time at which the layout began, so a resize began a new one. But during a resize the ferries of both layouts write to the same lanes, and the first copy of each change counts. Once a successor's copy had counted for a key, the former layout's copy of a later change looked overtaken, and was dropped. The simulator showed it once changes with a broker's timestamp had places too.
- **Fix.** Only a restore begins an era. Each resize hands on that restore's time (`JobSpec.restoredMs`).
- **Not chosen.** The first incarnation's number as the era. It begins again at 1 on another Kafka.
- **Cost.** One number in the record of a job that was restored and then resized.
- **Test.** `ResizedTableTest` changes one row 60 times through two resizes, with and without a restore before them. The layouts' workers stall in turn, so that both have copies that count. Without that, the test passed on the faulty code.
