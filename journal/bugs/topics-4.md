# topics-4: open decompressors filled the heap

- **Found by.** The outside test of topics and connectors.
- **Symptom.** A bridged topic of 7 MB in 128 partitions, with snappy from librdkafka, ended every worker of 512m. LZ4 frames with blocks of 4 MiB ended one of 2g.
- **Cause.** The budget counted each reader's decompressed piece, but not what its codec holds.
- **Fix.** `OpenStreams` charges each open stream by its codec, and keeps 8 MiB for all of a log's readers. It closes only the stream, so records in use stay valid, and sources, scouts and tables need no code of their own.
- **Cost.** A closed stream is decompressed again from the start of its batch, up to once for each piece of 128 KiB.
- **Test.** `HeldBytesTest.readersThatTakeTurnsKeepFewStreamsOpenAndMissNothing`.
