# clients-7: generated Avro classes were cut to fit

- **Found by** the outside test of clients and codecs.
- **How it showed.** Six bytes in a `fixed` of four came back as four, and a time lost its microseconds.
- **Cause.** Only a fixed's schema was compared. The time is [jobs-22](jobs-22.md).
- **Fix.** From rules 4 its bytes must have that length.
- **Cost.** None.
- **Test.** `BinaryCodecsTest.avroCutsNoBytesOffAFixed`
