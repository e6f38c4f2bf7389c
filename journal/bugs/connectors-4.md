# connectors-4

See [core-4](core-4.md), which has the same cause.

## Still open

A bridge rejects a record of more than 1,000,000 bytes, although a source takes 4 MiB. No fix was tried.

`FerryTest.aRecordThatASourceWouldTakeIsCopiedWhole` is expected to fail.
