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

## The full rules in 0.5.0

For JSON:

- Unknown properties are ignored. A missing primitive is rejected, unless its class starts it at another value than 0,
  or it is `final` beside a `@JsonCreator`, or that creator assigns it, itself or through its class's methods.
- Nothing is bent to fit: `1.5` is no `long`, `200` no `byte`, `1` no enum constant, `""`, `"null"` or `"1d"` no number, and no property may come
  twice. A number in quotes is read, and so is `1450.0` for an integer. NUL bytes at the end are ignored. A `double` or `float` takes the nearest value, so use `BigDecimal` where every digit counts.
- `java.time` is ISO 8601 text, such as `2027-01-08T09:30Z` or `20270108T103000+0100`, or has the `pattern` of a `@JsonFormat`. A number is rejected, since it has no unit: declare a `long`.
  So is a time with no offset that its zone skips for daylight saving.
- A `Date`, `Calendar` or `Timestamp` holds whole milliseconds. A finer time is rejected: declare an `Instant`. So is text that goes on after its `pattern`, and an unknown `TimeZone`.
- A map may not have two names for one key, such as `7` and `007`.
- A missing `Optional` is empty.
- Sets and maps are read in the order of the JSON. Properties, sets and maps are written sorted, except for a field that is
  declared with an order, such as a `LinkedHashSet`. A key may have no linked field, since equal keys would then differ.
  An older job with such a key goes on, but no upgrade may keep it. Declare the set a `List`, which has the same bytes, or give the key a codec of your own.
  State that is already split between two orders stays so, unless you merge it by changing a savepoint.

For objects in state:

- A collection comes back with its order and goes on ordering in the same way. One with no order, such as a `HashSet`, comes back
  sorted. A comparator cannot be stored, except for the reverse of the natural order.
- These are kept: the JDK's lists, its hashed, linked, sorted and enum sets and maps, `ArrayDeque`, `PriorityQueue`, its unbounded linked queues,
  `CopyOnWriteArraySet`, their `synchronized`, `newSetFromMap` and `reversed` views, and any other that cannot be added to, except a queue.
  A map in access order is kept only as a map, and not reversed. Another, such as a bounded queue or a library's own list, rejects its input.
- A record's constructor runs at each read. It may check, copy and tidy, but a value that it would change again rejects its input.
- `@JsonIgnore` has no say here. Make a logger or a lock `transient` or static. If an existing job has such a field that cannot be stored, a put is rejected
  unless it is a lock, a logger, or equal to what the constructor gives it.
- A subclass must be permitted by its sealed parent, or listed in `@JsonSubTypes`. Any other rejects its input.
- An `Object` field holds the JDK's values, collections and maps, and a `Long` in it stays a `Long`. A class of your own in it
  rejects its input.
- Two fields that refer to one object come back as two copies.
