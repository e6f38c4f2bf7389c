# wire-6: a keyed table's newly read field was 0 in every row

- **Found by** the outside test of clients and formats.
- **How it showed.** After an upgrade that read one more field of a table's Protobuf, joins gave rows that the topic had never held.
- **Cause.** A join stores each row as the job's codec writes it again, without the fields that the codec does not read.
- **Fix.** An upgrade or a restore that reads a new field of a keyed table is refused, unless the restore loads the table again. A whole Protobuf message keeps unknown fields, and may still gain some.
- **Cost.** Such a change takes a final savepoint, even if no row has the field yet. Rows that lost a field in an earlier upgrade stay so until the table is loaded again.
- **Test.** `KeyedRowsTest.anUpgradeCannotReadAFieldThatTheRowsWereStoredWithout`
