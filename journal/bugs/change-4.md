# change-4: a change of a keyed table's delay kept the older of two rows

- **Found by.** The outside test of upgrades.
- **Symptom.** 30 of 400 keys kept the row from just before the upgrade.
- **Cause.** A change with no delay overtook one that still waited for the old delay.
- **Fix.** The delay is part of a `TableJoin`. An upgrade that changes it is refused, as for a shared table, and a restore loads the table again.
- **Cost.** Such a change needs a final savepoint. The manual never offered it as an upgrade.
- **Test.** `KeyedTableTest.anUpgradeCannotChangeTheDelay`.
