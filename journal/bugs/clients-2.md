# clients-2: a Protobuf extension was gone when state was read

- **Found by** the outside test of clients and codecs.
- **How it showed.** A total in an extension gave 10, 10, 10 and 10.
- **Cause.** The parser has no registry of extensions, and took it for an unknown field.
- **Fix.** From rules 4, a message with an extension at any depth is rejected in state, in keys and between stages. Sinks write it.
- **Cost.** Such a job must store the message's bytes. A source still gives extensions as unknown fields, since rejecting them would stop jobs that ignore them.
- **Test.** `BinaryCodecsTest.protobufStoresNoExtension`
