# A schema registry, and sending rejects again

## The problem

A job may do no I/O, so a team with Avro in Confluent's format had to read the registry's own topic as a shared table. A table's least delay is 2 s.
A producer that registered a schema and used it at once had 1,117 and 1,312 of 5,000 records rejected, and no command could send them again.

An id never changes its meaning, so fetching one is harmless: the input counts as cold until the schema is at hand. Two things are hard.
A replay must find every schema with no registry. And a record whose id is garbage needs a decision that all copies of its bin follow.

## Where the schemas are kept

These options were weighed by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| The table log, as first planned | It exists only for jobs with shared tables, and an upgrade cannot add it. It is trimmed and goes by time, and a loss there halts every lane. A schema needs none of that. |
| The job's record | Each amendment repeats the whole record, so 1,000 schemas of 5 KB would take 2.5 GB. |
| The store alone | It has no conditional write. One leader could store a schema while a deposed one stores the decision to reject its id. |
| A topic alone | A loss in Kafka could undo a decision that output rests on, and each worker would read all of it. |
| Each worker calls the registry | 400 requests for each new id, and the login on 400 machines. |
| **A topic orders proposals, and the store keeps those that count** | Chosen. Workers read the store, and ask the leader for what it lacks. Either copy mends the other. |

A stored schema names the versions that had given its id up. Any one file therefore gives the final answer, and a worker needs no order and no complete set. `SchemaBookTest` checks that against the order of proposals.

The engine changed in two places. A call that ends with `SchemaAwaited` is cold. And a keyed table's rejected change waits for the schema of its key, which is read only after the rejection, to tell the joins.

## An id that is garbage

| Option | Verdict |
|---|---|
| Reject when the registry answers 404 | A guess. Followers lag, and a wrong address denies every id. |
| Reject after a time-out | The same guess, later. |
| Have the ledger reject each input, as for one that breaks the job | It takes one decision for each record, and would reject every reader of a shared table that has one such row. |
| Give the id up for good | A producer with the wrong registry writes small ids, which the right one will soon hand out. Our own test met that by accident. |
| Give it up until a logical time | This would end by itself. But codecs know no time, and a table's row is decoded once for all times. |
| **Give it up for one version of the job** | Chosen. Each version has codecs of its own, so the engine is unchanged. The cost is an upgrade if the id comes into use, and `status` asks for that. |

Ids are found one or a few at a time, and each must be denied for 2 s. A thousand random ones could thus take over half an hour, so `give-up --above` covers a range with one fact.

A waiting input soon holds up its lane, as a missing table does. Giving its bin a cursor of its own would help only the first stage's other bins, and was not tried.

## What the libraries would get wrong

Avro's Java library reads microseconds as milliseconds, and a record of another name as one of defaults. It also misses a field's alias if the namespaces differ. The codec refuses the first two, and mends the third.
Protobuf needs no schema to read a message, so the simplest codec skips the header. It would then misread any other message in the topic, so ours follows the indexes through the file's outline.

## Measurements

The programs are in `experiments/schema-registry`. All ran on a machine that other work overloaded about fourfold, so only the allocations are exact.

`Cost.java` gives a thread's CPU time for one record, in three rounds.

| | 10 fields | 100 fields |
|---|---|---|
| Read plain Avro | 1.3, 0.6, 0.9 µs; 800 B | 6.8, 6.3, 4.1 µs; 5,048 B |
| With its own schema's id | 1.4, 0.7, 0.9 µs; 888 B | 7.3, 6.2, 4.2 µs; 5,136 B |
| With 10 other schemas in turn | 1.6, 0.8, 0.9 µs | 7.4, 6.5, 4.4 µs |
| With 100 | 1.7, 0.8, 0.9 µs | 24, 28, 20 µs |
| With 1,000 | 5.4, 4.0, 4.4 µs | 27, 23, 23 µs |
| Write plain Avro | 3.4, 1.9, 1.7 µs; 808 B | 19, 21, 15 µs; 6,088 B |
| With an id | 3.8, 1.8, 2.0 µs; 808 B | 22, 16, 21 µs; 6,088 B |

Ten times the fields cost at most about ten times as much. Records that go round many schemas cost up to five times as much with the same allocations, presumably because their readers no longer fit the processor's cache.
A Protobuf message of one number takes 71 to 98 ns in place of 23 to 47, and 152 B more.

`Outside.java` sends the first record of a new schema to an idle job, and then a second. In one run, their median waits were 132 and 55 ms for schemas 20 to 180, and 111 and 49 ms for the next 20.

### A wrong guess

We took new schemas to be rare, so the leader connected anew and read the whole topic for each, and a worker loaded stored ones one by one.
`chaos --job schemas` registers one every second. A replay then took 38 s, and a lane did not reach its next record of garbage within a minute, which failed the run.
The leader now keeps its connection and its place, and a worker that finds one schema in the store loads the rest. The same seed then passed its 24 faults. The two changes were not timed apart.

### The mock, and a real registry

We found neither Confluent's Java packages in Maven Central, nor any registry in conda-forge or Debian.
The tests therefore use a mock of the documented API. As a check on both, `Cross.java` has Confluent's client for Node read our Avro and our Protobuf with an import, and our codecs read what it writes. All four agreed.
`experiments/rollout` runs generated Protobuf classes from a jar, against the mock behind TLS with a client certificate.

Apicurio's application is in Maven Central as a library. Releases 2.3.1 and 2.2.1 lacked parts that they need. Release 2.1.5 runs on Java 17 once Quarkus 2.2.3 has built it, with its library for JSON Schema left out.
`testing/outside-check/own-jobs/real-registry.py` took a job through 47 Avro and Protobuf schemas there, an id that came late, `give-up`, `rejects retry`, two upgrades, a crash and `verify`. Each of 2,400 inputs counted once. It found two things that the mock had hidden:

- **An incompatible schema is refused with the error code 0.** We took that for a proxy's answer, and hid the reason. That is mended.
- **That release refuses a compiled Protobuf file,** so it takes no Protobuf sink. The command says so, and nothing changes. Confluent's clients for Python and .NET [meet the same refusal](https://github.com/Apicurio/apicurio-registry/issues/2440), and [later releases](https://github.com/Apicurio/apicurio-registry/pull/7212) read such files.
  Printing a file's source would suit it. But that needs a printer of our own, whose text Confluent's registry might not match with what a subject has, and we could not test that.

No real registry has therefore taken a Protobuf sink's schema, and neither Confluent's nor Karapace has been tried.

## Sending rejects again

| Option | Verdict |
|---|---|
| A Kafka transaction | Lanes refuse transactional input on Kafka 4.3 and later. |
| A topic of the job that each source also reads, as first planned | It needs a bridge or a stage for each source, in every job. |
| Signed copies, which bins drop if they are repeats | A bin keeps only the highest offset of each origin, so no command could choose by reason. |
| **Announce, send, and let the next run fence and scan** | Chosen. It is a takeover in small, and to the engine the records are a producer's. |

In `Outside.java` the command took 9 s for 20,000 rejects and 14 s for 200,000, with its start. It was then killed six times among another 200,000, and each input counted once.
`BatchSenderTest` stops a run at each step and wakes it again, and `SchemaRegistryTest` follows a retry with a resize, a restore and `verify`.

`chaos --job schemas` gives two commands at once while brokers, workers and leaders die, and compares the book with the source. Eight such rounds passed, with 25,548 rejects in all.
The simulator cannot run the command, whose calls block. Its run with everything has the production code choose and place the rejects, and appends them at once. Its first twelve seeds led to two findings, both after a loss:

- **An input counted twice.** The replay after a loss made a reject again, with a new stamp, while the record that had been sent for it survived. A reject is now left if its logical time is before the loss, or if one with the same key and value was sent before it.
  The second rule is for bridges that go by arrival, and no test reaches it.
- **A loss that undoes a resize drops what was sent to a bridge's added lanes.** Sending those to a former lane would need forwarding, which a bridge's lanes do not wait for. Refusing them would block the command for a day after each resize. So this is a stated limit.

After that, 39 of 40 seeds passed. The other ran into a final savepoint that waits while a bridge's broker has a slow clock, which looks like the known issue whole-11.

## Writing Avro

Avro's encoder went through a stream, it found a union's branch by name, and the codec then parsed its own bytes to see that they could be read. Only maps and raw text can fail that check.
The codec now writes straight into the engine's buffer, takes a short cut for a plain type or null, and checks only where it has to. The three were not timed apart.

| Three rounds on an overloaded machine | Before | Now |
|---|---|---|
| 10 fields | 1.9, 2.5, 2.6 µs; 808 B | 0.63, 0.48, 0.34 µs; 168 B |
| 100 fields | 24, 25, 30 µs; 6,088 B | 2.9, 3.3, 3.6 µs; 168 B |
