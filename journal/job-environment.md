# What a job finds around it

The choices are reasoning, checked by tests and on local clusters. Nothing here was timed.

**Problem.** A job passed its tests and then did something else on workers. Its jar was loaded after the engine's classes, and ran
with the engine's context class loader. So it got the engine's HdrHistogram, found none of its plug-ins, and had every record of a
generated Avro class rejected. It also saw the machine. A job that printed a `Set.of`, a `Map.of` and a `HashSet` of enums ran on two
workers of 0.1.0, which were restarted once. It gave four different orders for 12 inputs, and `verify` failed it.

## Libraries

The jar comes first, and the engine's classes stay visible behind it. Hiding them would be closer still to a test, but a user's build
leaves out what the API brings, down to Avro's own dependencies, and a list of those would go stale.

Putting the jar first was not enough. A jar with its own SLF4J would still be offered the engine's provider, which implements the
engine's copy of the interface, and `ServiceLoader` throws on that. So the engine's service files are hidden for a type that the jar holds.

The first version always took Protobuf, Jackson and Avro from the engine, since the codecs take their types. That left the commonest
clash of all unsolved. The options were:

| Option | Why not |
|---|---|
| Give the job its Jackson, and leave the codecs with the engine's | The codecs would not see the job's `@JsonSerialize`, silently. Protobuf and Avro would not link at all. |
| Refuse a jar that has another release | It would refuse jars that work, for a library that some other library brought along. |
| Always give each job a copy of the codecs and the three libraries | Every version of every job would load and compile them again. |

So only a jar that holds one of the three gets its own copy of the codecs, linked against its libraries. The engine sees codecs only
through interfaces. The price is a rule that `ArchitectureTest` keeps: the codecs use nothing package-private of the API's public classes.
It found two uses that a reading had missed. Jars with Protobuf 3.25.5, Avro 1.11.4 and Jackson 2.19.0 then worked. With Jackson 2.15.4 and 2.17.2 the job got its
own release, but the JSON codec does not link against those, in a test or on a worker. Such a job is refused when it is defined.

## The context class loader

Setting it is a volatile write, and two of those around each event would be on the hot path. A loader that delegates to "the current
version" would need no write, but the JVM remembers which class a loader has given for a name, so an upgraded job would get its old
plug-ins. Instead each call sets the loader only if it differs, and the event loop puts its own back after each duty cycle. The
threads that an event loop starts must then not inherit it, or the S3 client would look for its parts in the job's jar.

## Hash order

| Option | Why not |
|---|---|
| Overwrite the salt of `Set.of` when a node starts | It is a static final, which code that was compiled during start-up may have folded already. |
| `-XX:hashCode=2`, which makes every identity hash 1 | Each table of the engine and the JDK that is keyed by identity would become a list. |
| Patch `java.base` | It ties a release to one build of Java, and does not reach `verify` when that runs inside another process. |
| Turn the job's `HashMap`s into linked ones | Maps of strings have a fixed order already, which tests assert. Workers would then differ from tests. |

The job's loader rewrites the job's classes instead, with the JDK's class-file API. Calls of `Set.of` and its kin go to versions that
keep the given order, and each enum constant gets a hash from its name as it is constructed. `Enum.hashCode` is final, so that writes
a private field through `Unsafe`. A Java without that field fails when the jar is loaded, not silently. Classes with neither stay
byte for byte as they are. Other identity hashes are left to authors: a constant hash would make large maps quadratic, and a full bucket
is ordered by identity anyway.

`JobTester` fixes the time zone and locale, but not the order. Its job is loaded already, and a second copy of the job's classes would
not share static fields and mocks with the test. A test that asserts such an order fails at random, which harms no result.

## Jobs that 0.1.0 created

They keep the old loader and the machine's defaults. With the new ones, a replay would differ from what was sent. A wrong guess here was
that the first load, which only learns the job's name, could use the new rules for every job. A jar may throw in its constructor
under them, and `up` went on to define the job from that load. The name is now learnt under whichever rules load the jar, and all else
waits for the job's record.

## The surroundings in 0.5.0

| | On workers and in `verify` | In `JobTester` |
|---|---|---|
| Libraries | The jar's copy comes before the engine's, for all but Tidewater's API. The codecs use the jar's Protobuf, Jackson or Avro too, and `json` needs Jackson 2.19 or later. | The test's class path |
| Context class loader | The jar's, so `ServiceLoader` finds its plug-ins and Avro its generated classes. Each version of a job has its own, and so its own fields, static ones too. | The test's |
| Files in the jar | Read from a copy that the node keeps open. A node that finds one damaged exits. | The test's class path |
| Exceptions that Java throws | Always have their message | Only with `-XX:-OmitStackTraceInFastThrow`, once the code is hot |
| Time zone and locale | UTC and `Locale.US` | The same, while the job runs |
| Default charset | UTF-8. A process that is told otherwise refuses the job. | The same |
| Order of `Set.of`, `Map.of`, their `copyOf` and `toUnmodifiable` collectors | That in which the elements were given | Random, so assert nothing about it |
| Hash codes of the jar's enums, `DayOfWeek`, `Month` and Protobuf's messages | Fixed by their names and contents | Random likewise |
