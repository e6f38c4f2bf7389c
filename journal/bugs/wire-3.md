# wire-3: a shared table found no row by a key without `equals`

- **Found by** the outside test of clients and formats.
- **How it showed.** Each lookup by a class with two public fields gave null.
- **Cause.** Rows were found by their decoded keys, and by bytes only for a bare array.
- **Fix.** From rules 6, a key that does not equal a second decoding of itself is found by the bytes that the job's codec writes for it. Going by the topic's bytes would break tables whose producer spells keys otherwise.
- **Cost.** Keys other than text are decoded twice when a row is first read, and a lookup by such a class encodes its key.
- **Test.** `KeysOfTablesTest.aKeyNeedsNoEquals`
