# change-3: an upgrade was compared only with the newest version

- **Found by** the outside test of upgrades.
- **How it showed.** Version 2 added a field with an initial value, and version 3 made the class a record. A value of version 1 then read the field as 0, or could not be read at all.
- **Cause.** The check took all stored values to have the newest version's form.
- **Fix.** If a version needs a field that the newest can do without, `StateHistory` compares it with each version since the state was last dropped, in upgrades, restores and `JobTester`. Only then are the old versions loaded.
  A restored job inherits the names of the states whose form has changed, and any field of those may be missing. Inheriting the forms themselves would be more exact, but would put every class's description into the job's record.
- **Cost.** In such a state, and in any state of a job that 0.5.0 restored or resized, a field may need a `@Default` although every value has it. A job that 0.5.0 let through is not refused for what it already runs, and a `@Default` mends those of its values that it has not put since.
- **Test.** `EarlierVersionsTest`, `AddedFieldsTest`
