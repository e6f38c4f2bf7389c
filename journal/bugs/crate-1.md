# crate-1: a shared table missed the row whose Protobuf key is 0

- **Found by** the outside test of formats and clients.
- **How it showed.** One job wrote a compacted sink keyed by an `Int64Value`. Another read it as a shared table, and got null for the key 0, with no reject.
- **Cause.** [wire-11](wire-11.md)'s fix writes such a key as an unknown field, and only an exchange's codec took that off again. Elsewhere the key kept the field, and so did not equal 0.
- **Fix.** From rules 6 every Protobuf codec reads those six bytes as a message of defaults.
- **Cost.** One comparison of lengths for each message.
- **Test.** `ProtobufKeysTest`
