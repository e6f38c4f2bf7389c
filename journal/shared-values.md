# Guarding all of a shared value

## The problem

0.4.0 surveyed every value that had several readers, and remade it if one of them changed it. That had three holes ([jobs-28](bugs/jobs-28.md)): objects that it could not
look into, values beyond its bounds, and a function that used an object again after `emit`. It also took about 1,100 ns of the fleet job's 2,800 ns an event, for a value whose only mutable part is one `int[8]`.

## The options

**Copy every mutable value for each reader.** This was the first design, and it is the simplest. It was not built, because of what it would do to jobs that never change a value.
A job gets the new rules with its unchanged jar. If its values point to a table in a `HashMap`, that table would be copied for every event, or every input would be rejected as too large.
A lookup by a constant's identity would silently miss, which is [dated-1](bugs/dated-1.md) again. The survey could not have been deleted either, since older input replays with it.

**Undo a reader's change in place after `emit`.** The changed object may be a constant that another thread is reading, and one run cannot tell.

**Hand out the original, note only what its classes can change, and copy only after a change.** This won. A job that changes nothing keeps plain Java's meaning.

- `Natures` judges each class once: immutable, final fields that lead to something mutable, mutable, or opaque. An immutable value costs one lookup.
- `Snapshot` notes the mutable objects of a small value. Final fields can still be read after a change, so the survey is made only then, from those notes.
- A change after `emit` stops the call. If the next run shows that the object was no constant, the call is made with a copy for each reader.
- An opaque or vast part stops the call too. If the next run meets the same object, that is a constant, and is remembered. Otherwise the input is rejected.

## What it costs

`experiments/event-cost/run` ran the fleet job's first stage with 30,000 vehicles, on a busy machine. The builds took turns on one thread, in another order in each run.

| Build | Thread time for an event, ns | Bytes allocated |
|---|---|---|
| With no guard and no trials at all | 1,688, 2,069, 1,677 | 590, 463, 966 |
| The fleet job as it is, with `unguarded()` on its scored events | 1,695, 2,091, 1,556 | 535, 398, 542 |
| The same without `unguarded()` | 2,162, 2,468, 1,794 | 662, 838, 631 |

Three earlier runs had 1,657, 1,662 and 1,945 ns for the first row, and 1,671, 1,654 and 1,794 for the second. Beside them, 0.4.0's survey took 2,752, 2,821 and 3,056 ns and 1,400 to 1,500 bytes.
So the fleet job's event is about 40% cheaper than before.

Against no guard, those six runs differ by -7.8% to +1.1%. Six more, after the change to `borrow` below, gave -1.6%, -4.4%, -9.0%, +25.7%, +4.8% and +3.3%. The worst run allocated
2,934 bytes an event instead of about 500, presumably because it was compiled differently. The median of all twelve is 0.0%, but a harness this noisy cannot prove the aim of 2% at most.
Three runs against an unguarded build from twenty minutes earlier, and so without other changes too, gave +13%, +2% and +8%.

The guess was 100 ns for guarding that one array. It takes 240 to 470 ns, which is why the fleet job turns the guard off. That time was not profiled. Replacing a pattern `switch`
and a reflective array copy did not change it beyond the noise.

A reader that changes an emitted value is the loser. With a reader that changed each event's array, an event took 20,123 ns against 1,907, in one run with 3,000 vehicles. It runs
four times, with a survey each time. A lone reader's change was free in 0.4.0, and would have cost one copy in the first design. Such a job should change a copy, or call `unguarded()`.

## What libraries' values showed

We emitted and shared 28 kinds of value from the JDK, Guava, Jackson, Avro and Protobuf, and compared the results with plain Java's. Two differences mattered.

- Guava's `ImmutableMap` had every input rejected, because its entries extend a class of the JDK. `OwnEntry` now takes those apart.
- An object with a list and a kept `unmodifiableList` of it was copied as two lists, so a reader did not see its own change. `Views` now finds what a wrapper wraps, from its serial form.
  Comparing elements would have confused a view with an equal list, and opening `java.util` would need a flag in every user's tests. A `subList` has no serial form, so its copy stays detached.

## What it relies on

An object that two runs both meet is taken for a constant. That holds only if a job keeps no changing objects in its fields, which its rules already forbid. The bytes that a
job's own codec takes with `borrow` are reused too, and a test showed one reader seeing another's change to them. So a function whose
stream is guarded now reads its state with `decode`.

## What is guarded in 0.5.0

| The value | What happens for each event |
|---|---|
| Its class is immutable throughout, such as a record of strings, numbers, enums, `java.time` values and Protobuf messages | Nothing. |
| It has arrays, collections or fields that are not final, and no reader changes them | Those parts are noted, and compared after each reader. All readers get the same object. |
| A reader changes it | The others get a copy. The input is run twice, or four times if the value came from `emit`, and more often if it leads to constants. Only the last run has any effect. |

On the fleet job's events, which take about 1.6 µs, guarding one array adds about 0.2 µs, and changing it after `emit` adds 18 µs
(measured with `experiments/event-cost`). So build a new value instead of changing a shared one, or turn the guard off.

The extra runs tell the input's own objects from the job's *constants*, which are the objects that its fields keep. A constant is never copied,
so `==` holds for it, and a value may point to a table of any size. A job must not change its constants, other than to fill in a field on demand.

### Values that cannot be guarded

An input is rejected, with a reason that names the cause, if a shared value has any of the following. Constants do not count.

- An object of the JDK whose changes cannot be seen, such as an iterator, a stream or a `Random`.
- More than 200,000 objects that can change or that lead to one, or more than a million fields and elements in those.
- A change that calls for a copy of something that cannot be copied. That is a lambda, an exception, a `LongAdder`, a `StringJoiner` or the like,
  or a record whose constructor alters the values that it has already accepted.
- A change that calls for a copy of a view, such as a `subList`, a `reversed`, a map's entry or a `ByteBuffer`, if the value also holds something that the view may be showing.
  Java does not tell what such a view shows, so the copy could not follow it.

Of the JDK's mutable classes, Tidewater can copy arrays, collections, maps, entries, `Optional`, string builders, dates, calendars, `BitSet`, `ByteBuffer`,
single atomics and summary statistics.

In a copy, a view of a whole collection, such as `unmodifiableList` or `keySet`, still shows that collection. A `HashMap` or `HashSet` iterates as the original would have.
Other collections for which Java promises no order, such as `ConcurrentHashMap`, keep their contents, and may iterate in another order.
