# wire-5: reading an Avro text counted as changing it

- **Found by** the outside test of clients and formats.
- **How it showed.** A job that only printed the entries of an Avro map had each input rejected for changing a value with other readers.
- **Cause.** `Utf8` remembers its `String` and its hash in fields, which the guard compared like any others.
- **Fix.** From rules 6, the guard goes by a `Utf8`'s array, its contents and its length. Earlier input is replayed with its rejects.
- **Cost.** One test of its class for each guarded object. Calls that read such a text no longer run twice.
- **Test.** `AvroValuesTest.readingATextThroughAViewIsNoChange`, `aChangedTextIsStillKeptFromOtherReaders`
