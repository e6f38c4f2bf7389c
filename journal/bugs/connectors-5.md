# connectors-5

See [connectors-6](connectors-6.md).

## Still open

Each partition's reader holds one decompressed piece, which no budget counts. So a very wide topic can still fill a worker's heap. No fix was tried.

`HeldBytesTest.whatAReaderHasDecompressedCounts` is expected to fail.
It shows the bytes that are not counted, and fills no heap.
