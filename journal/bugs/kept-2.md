# kept-2: No reserve was used after an accepted loss

- **Found by** the outside test of the fixes to the store and to losses.
- **How it showed.** Kafka went back 5 s, the store's last 20 s of files were emptied, and the workers' disks went. After `accept-loss`, all bins asked for trimmed offsets, although a sound reserve and all input since it were there.
- **Cause.** The leader offered only reserves from after the latest acceptance ([K2-16](K2-16.md)).
- **Fix.** A reserve notes the lane's generation, which tells the rewinds that came after it. An earlier reserve is offered if its landmark lies before all of those, and the ledger still knows its writer (`Reserve.afterLosses`).
- **Where bins still wait** for a disk or a backup:
  - The reserve itself holds lost input. Kafka must have gone back by more than the reserve's age, which is five minutes or more unless the lane is new.
  - The damaged checkpoint lies beyond the loss. It may have answered later input with the effects of lost input, which no replay gives again.
- **Cost.** A field in a reserve's file, in format 4. A bin that goes back to a reserve lacks the lost input that only its damaged checkpoints had.
- **Test.** `DoubleLossTest`
