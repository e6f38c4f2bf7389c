# operator-2

**Found by** the outside test of the operator's tools. A new job on a retired job's source gave 1,750 outputs for 1,000 events, and one made again beside its old bridge topic gave 2,000.

**Cause.** Creation demanded only that sinks be empty. Old copies fail the new job's signature, and so were events.

**Fix.** Bridge and exchange topics must never have been written to either. A source that has records is read once, and refused if it holds copies or control records, or has been
trimmed (by reading, that job would have waited for good). The message advises a bridge.

**Cost.** Creation reads a filled source once.

**Test.** `TopicClaimsTest`.
