# clients-6: an upgrade changed a Protobuf key's bytes

- **Found by** the outside test of clients and codecs.
- **How it showed.** After `int32` became `optional int32`, the key with 0 counted 1, 2, 1, 2.
- **Cause.** A form did not say whether a field has presence, or is packed.
- **Fix.** It says both, so such an upgrade is refused.
- **Cost.** It is refused in state too, where a stored 0 would read as absent.
- **Test.** `UpgradeMeaningTest.aProtobufKeysFieldsAreWrittenAsBefore`
