# crate-5: a Protobuf message's empty map could not be stored

- **Found by** the outside test of formats and clients.
- **How it showed.** Each event with no labels was rejected. No release had it.
- **Cause.** A view of another library's map is refused, since that map may find keys in its own way. Protobuf hands out such views.
- **Fix.** Protobuf's collections and Guava's immutable ones are known to go by `equals`.
- **Cost.** None.
- **Test.** `StoredViewsTest.aProtobufMessagesMapIsStored`
