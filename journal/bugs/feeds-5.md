# feeds-5: an upgrade from a Protobuf group to a nested message lost the stored field

- **Found by** the outside test of feeds and codecs.
- **How it showed.** The upgrade was accepted, and a balance went 100, 200, 100, 200. `verify` passed.
- **Cause.** `ProtobufForms` went by the field's Java type, which is the same for both. Their wire types differ.
- **Fix.** The form says that a field is a group, so the upgrade is refused either way round.
- **Cost.** A job leaves groups by adding a field with a new number.
- **Test.** `UpgradeRulesTest.aProtobufGroupIsNoNestedMessage` failed before the fix. The finder's script passes on a cluster.
