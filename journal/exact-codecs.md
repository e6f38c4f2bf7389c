# Codecs that keep values, and upgrades that keep state

**Problem.** At `37ff8eb`, jobs written from the manual gave wrong answers with no sign. A private field was dropped from
JSON state, so a mean of 20 came out as `Infinity`. A `LinkedHashSet` was sorted. An `Instant` let the job start and then rejected
every record. An upgrade that renamed a field inside a sealed type "fit the state", and a balance of 101 read as 1. Reading the
operators showed that a new time to live, gap, join interval or grace was accepted, and missed what was already stored.

## Objects in state

| Option | Verdict (reasoning; only the last was built) |
|---|---|
| Refuse every class that Jackson would change | Much cannot be seen in a class: a `Map` that holds a `TreeMap`, a subclass, a `Long` in an `Object`. |
| Read each value back after writing it, and compare | It doubles the cost of a put, and turns ordinary values into rejects where it could keep them. |
| Let Jackson see all fields | It fixes the mean, but not the orders. The upgrade check would still be a second guess at what Jackson does. |
| **Store field by field, in a form of our own** | Chosen. Only the job reads these bytes, so they need not be JSON. Each storer describes itself, so the check cannot drift from the bytes. |

A codec therefore has to know its use (`Codec.forUse`). The same class may be fine for a sink and useless as a source, and refusing it
everywhere would break working jobs. Refusals are collected when the graph is built, not thrown where the codec is made, since that is
usually a static initializer.

Our first plan was to keep the insertion order of any `LinkedHashMap`. That is worse than sorting for a `TreeMap`, which would come back
linked and then grow out of order. So each collection stores how it orders what is added to it.

We wrote the `java.time` readers ourselves, on the JDK's parsers. The rule that matters is a refusal: a number is no `Instant`, since
nothing says whether it counts seconds or milliseconds.

Property tests over random awkward values found one thing that we had not thought of. Jackson writes half of a surrogate pair in a map's
key, and then cannot read it. Writing it is now refused.

## Old jobs

Any change in what a codec accepts changes a replay, so a job of 0.1.0 keeps the old codecs for good. Codecs are made in static fields,
sometimes long after the job's definition, so neither a parameter nor a scope around `define` reaches them all. The edition goes with the
class loader of the job's jar, which is looked for on the stack when a codec is made.

`experiments/old-codecs/run` compares that edition with the old release on 27 classes and 255 inputs each. Its first run differed: merely
*asking* Jackson about a class changed what its caches later did, and our probe of a record's constructor let an `AssertionError` out. A
second differed for a class with clashing setters. All 6,885 answers are now equal, down to the words of the 4,147 refusals.

We did not let an upgrade move a job to the new edition. Its state would need converting, and a job with a flawed class could then not
even change a parameter. The price is that an old job never gets `java.time`; an upgrade that tries is refused with that reason.

## Upgrades

Forms are trees, compared at every depth. They may grow only where old bytes still read the same.

| Setting | Now | Why |
|---|---|---|
| Time to live | Applies | A cell stores when it was put, not when it expires, in the same bytes. |
| Session gap | Applies | A session stores its gap, in 8 more bytes. |
| Join interval | Refused | To apply it, every timer would have to read its value. |
| Grace | Refused | Every open window would need the time that it opened, on the fleet job's hot path. |
| A time to live on state that had none | Refused | See below. |

Adding a time to live is an everyday wish, and we did not grant it. Stored values have neither a time nor a timer, and nothing can list a
bin's cells. Starting a value's life when it is next touched would be easy, but the keys that never return would stay for ever, and they
are the reason for asking. Doing it properly takes a filter in the state's merges, and the upgrade's time in each checkpoint.
