# wire-11: a Protobuf key of 0 rejected its event

- **Found by** the outside test of clients and formats.
- **How it showed.** A job that was keyed by the hour, as an `Int32Value`, rejected all events of hour 0.
- **Cause.** Protobuf writes no bytes for defaults, and no key may be empty.
- **Fix.** From rules 6, a stage writes such a key as an unknown field, which any parser accepts (`ProtobufKeys`). Spelling out the message's first field would change the key if an upgrade added an earlier one.
- **Cost.** Such a key takes six bytes, and each Protobuf key of a stage is compared with them.
- **Test.** `ProtobufKeysTest`
