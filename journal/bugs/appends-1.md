# appends-1: A follower that had overfilled a small index could not start after a kill

- **Found by** the outside test of the fix to [segments-1](segments-1.md).
- **How it showed.** With `segment.index.bytes=1024`, a follower caught up and was killed. Every start then ended with "Attempt to append to a full index".
- **Cause.** `IndexAppends` covered a segment's appends, but not its recovery, which makes the same calls.
- **Fix.** It covers both. The finder's script passes.
- **Test.** `IndexAppendsTest`, with a full index.
