# feeds-leads: three more values that a codec did not keep

**Found by** the outside test of feeds and codecs, as leads. Each was shown by a unit test, which failed before its fix, and none on a cluster. All are refused from rules 4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An Avro map with a `java-key-class` kept one of two texts that give the same key | Keys were compared as text | The value that was read must have as many entries as its bytes | `BinaryCodecsTest.avroRefusesTwoTextsForOneKey` |
| A JSON class in the shape of an array read a missing primitive as 0 | Only objects were checked | The array's length says which properties were given | `JsonExactlyTest.anArrayMayNotEndBeforeAPrimitive` |
| A Protobuf message from `buildPartial` was stored, and its parser would refuse it | Only reading checks required fields | State, keys and values between stages must have them | `BinaryCodecsTest.protobufStoresNoMessageThatLacksARequiredField` |

**Cost.** An Avro value whose schema names a Java class for a text is also written once at each read, if its maps have more than one entry.
