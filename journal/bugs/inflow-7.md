# inflow-7: a keyed table denied the row of the Protobuf key 0

- **Found by** the outside test of clients and connectors.
- **How it showed.** A stock producer wrote that key with no bytes, so its row was rejected. A value that looked the key up got null.
- **Cause.** The fix of [wire-11](wire-11.md) let a value have that key, but a bridge rejects an empty key before any codec sees it.
- **Fix.** Such a value is rejected if it finds no row, as it was in 0.5.0. A row from another job's sink, which spells the key with six bytes, is found.
- **Weighed.** Copying the empty key as those six bytes would change what a copy is, for the bridge, `verify` and restores alike.
- **Cost.** A look-up that finds no row encodes its Protobuf key once more.
- **Test.** `ProtobufKeysTest.aKeyedTableDoesNotDenyARowThatItCannotHaveRead`
