# connectors-5

See [connectors-6](connectors-6.md).

## Still open

Each partition's reader holds one decompressed piece, which no budget counts. So a very wide topic can still fill a worker's heap. No fix was tried.

It has no test yet.
