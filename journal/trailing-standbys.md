# A cheaper standby, while it trails

A standby's event cost more than its owner's, because it keeps its output in case the owner has not sent it. The idea was that a standby behind its owner's marks should make no output at all.
We timed the parts first, with `experiments/event-cost/standby-gears.patch`. These are three runs on a busy machine, in ns of the thread's processor time for an event.

| The copy | Cost |
|---|---|
| Sends its output, as an owner | 1,844, 1,748, 1,776 |
| Keeps it | 1,972, 1,949, 1,942 |
| Encodes and digests it, and keeps none | 1,660, 1,595, 1,635 |
| Makes none | 1,527, 1,503, 1,513 |

We had expected the encoding to be the cost. But keeping is 17% of an event, and encoding with the digests only 6%.

So a standby behind the marks now keeps nothing, and still encodes. A busy thread's standbys fall behind, and so get cheaper by themselves. The table times a stand-in for that rule, and no cluster was timed.

Making no output was not built. The standby would have to take its ordinals and digests from the marks, and those digests are all that shows that it has drifted from its owner.
An encoder that fails also rejects its input, which changes the state. Six percent does not pay for either.
