# Copies whose originals are gone

Going back to a restore point makes a bridge's later copies stale, and the bridge makes them again. But compaction or retention may have removed the originals by then, so an acceptance dropped input that Kafka still held.

## Options

- **Refuse if the topic is compacted.** Every keyed table is, so such jobs could never go back.
- **Keep the copies of whole lanes.** That is a small change, but a backup takes all lanes back, and nobody knows the exact offset to which a lane went. It also fails if the bridged topic itself has lost records.
- **Have lanes spare the stale copies that have no original.** A bin drops any copy whose origin is not its highest, so the spared ones would hide those that are made again.
- **Copy again from the stale copies.** We chose this. Lanes and bins follow the same rules as before, and it covers every kind of loss.

An acceptance puts a `Salvage` into each bridge's progress. Where a ferry finds offsets removed, its `SalvagingReader` shows their stale copies in their place.
`StaleCopies` reads the stale part of the lanes once for an index, and then loads stretches of 4 MiB as they are needed. One reader for each partition and lane would have needed no index, but too much memory.
It reads nothing if no original is missing.

## Copies of lost records

If the bridged partition has gone back too, a stale copy may be that of a lost record, which must not count. With kept state, the operator has said where the new records begin.
Otherwise the leader compares the copies with the records that are left, from the last landmark that holds (`Survivors`). A log loses its tail, so the cut lies after the last record that equals its copy, and no later than the first that differs.

Between those two, a record that survived and was removed looks just like a lost one whose offset went to a new record that was removed.

| Option | Verdict |
|---|---|
| Leave those copies out | We did this at first, in each ferry. It lost surviving input in silence. |
| Count them | A producer that sends a lost record again would have it count twice. |
| Go by the brokers' leader epochs | Not built. A broker that gets an old disk uses its epochs again. |
| Have the ferry wait for `accept-gap` | Not built. The operator could only consent to the loss, and not prevent it. |
| **Refuse until the operator gives `--input-from`** | Chosen. The result is stored with the `Salvage`, so later compaction changes nothing, and ferries no longer compare anything. |
