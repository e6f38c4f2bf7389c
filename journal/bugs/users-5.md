# users-5: a bridge stopped at a record in Kafka's message format 1

- **Found by** the outside test of the clients and connectors.
- **How it showed.** A bridged topic began with ten records as brokers before Kafka 0.11 wrote them. Nothing came out, and `status` said that the log could not be read.
- **Cause.** The reader took any format but 2 for damage.
- **Fix.** `OldFormats` has Kafka's own classes check batches of formats 0 and 1, and write them anew in format 2.
- **Test.** `OldFormatsTest`.

## Large batches

The first fix expanded a compressed batch whole, outside every budget.

- **Fix.** `OldRecords` reads it one record at a time. If it expands to more than the largest input, it is compressed again as it is converted, and then
  read in pieces like any other.
- **Ruled out, by reasoning.** Compressing only the result: Kafka's own iterator expands the whole batch first.
- **Cost.** A compressed old batch is decompressed twice, and a large one three times. A large one's landmark counts by its offset alone, as after
  compaction, since its bytes depend on the compressor.
- **Test.** `OtherKafkasTest.aLargeBatchOfAnOldFormatIsNotDecompressedWhole` and `OldFormatsTest`.
