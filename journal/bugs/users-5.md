# users-5: a bridge stopped at a record in Kafka's message format 1

- **Found by** the outside test of the clients and connectors.
- **How it showed.** A bridged topic began with ten records as brokers before Kafka 0.11 wrote them. Nothing came out, and `status` said that the log could not be read.
- **Cause.** The reader took any format but 2 for damage.
- **Fix.** `OldFormats` has Kafka's own classes check batches of formats 0 and 1, and write them anew in format 2.
- **Cost.** Such a batch is decompressed whole.
- **Test.** `OldFormatsTest`.
