# cargo-2: a key in a job's own codec lost its state

- **Found by** the outside test of the fixes to job code.
- **How it showed.** The same jar and input gave another result after an upgrade from 0.5.0.
- **Cause.** JSON of unknown use began to write a subclass whole.
- **Fix.** A job from before 0.6.0 goes on writing it by the declared class. See [the design](../json-loses-nothing.md).
  A first fix missed a codec that asks for a sink's JSON by itself. `TopicCodecs` now tells that from the engine's own request, as it did for sources.
- **Cost.** Such a job keeps logic-2 inside its own codecs, and `status` names the fields.
- **Test.** `FormerJsonTest`
