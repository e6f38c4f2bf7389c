# crate-4: an upgrade split a Protobuf key's state

- **Found by** the outside test of formats and clients.
- **How it showed.** Producers sent a key's field 1 before the job knew it. After the upgrade that added the field, four equal inputs had counted 1, 2, 1, 2. Release 0.5.0 has it too.
- **Cause.** Protobuf writes known fields by their numbers, and unknown ones last.
- **Fix.** A message in a key that the job writes may gain fields only if its numbers run from 1 with no gap, before and after. Allowing any higher number is too much, since a job that learns of field 3 moves it ahead of an unknown field 2. Sorting the fields of every key would change the keys that are stored.
- **Cost.** An upgrade is refused also where no producer has sent the field yet.
- **Test.** `UpgradeMeaningTest.aProtobufKeyGainsOnlyFieldsThatWereWrittenInTheirPlace`
