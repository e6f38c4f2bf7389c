# JSON that loses nothing, in jobs that already run

**Problem.** For the third release in a row, an outside test found classes that the codecs changed in silence ([logic-2](bugs/logic-2.md), [logic-3](bugs/logic-3.md), [logic-5](bugs/logic-5.md)).
A new job can be refused for such a class. A running one gets rules 6 by itself, a few seconds after its last node is upgraded, and has to go on. The options below were weighed by reasoning, and unless they say otherwise only the chosen ones were built.

## A field that Jackson does not see

| Option for a running job | Verdict |
|---|---|
| Go on dropping it | That is the bug. |
| Reject each value | The job would lose all of its output at the upgrade. |
| Read and write it under its own name | Built first, and taken back before the release. An upgrade of Tidewater would have published a card number from behind a getter that masks it, and let producers set a private flag. A step in the changelog is no guard against that. |
| **Leave the JSON as it is, name the field in `status`, and refuse the next upgrade** | Chosen. Only the author knows whether the field is a secret or a slip, and `@JsonIgnore` or `@JsonProperty` says so. State and exchanges keep the field in any case. |

A subclass that no declaration names is met only when it is written. A new job rejects that input. An older job writes it without the field, and the worker names the field from then on, but no upgrade can be refused for it.
A restored job counts as new, unless its declared classes have such a field too.

Our first idea was that a getter covers each field that it reads. `isFree()` reads `cents`, so that passes the very class which showed the bug. Now a getter covers a field only if it
hands it out whole, or if the property's setter or creator writes the same field. A sink whose getter converts a field is therefore refused, though it may lose nothing, and `@JsonIgnore` on the field settles that.

## Keys

Writing more of a key would part it from its stored state, also in a job that is right today, such as one whose key caches its hash. So a key keeps its bytes. If its class leaves room for doubt, it is read back, and rejected unless it is equal.

## Dates that are numbers

| Option | Verdict |
|---|---|
| Reject all numbers, as for an `Instant` | Jackson's producers send milliseconds by default, and so did our own sinks. Jobs that are right today would reject all of their input. |
| Guess the unit by the size | The same field would be read in two units. |
| **Read 13 digits, and reject the rest** | Chosen. Those are milliseconds from 2001 to 2286. We first allowed 12 to 14 digits, but `202701080930` and `20270108093000` are times as well. |

A codec of the job's own may keep JSON in state, which the page on migrating even recommends. It has to read the numbers that it has written, so only the codec that the engine makes for a topic is this strict (`TopicCodecs`).

## What an older job keeps

At first rules 6 changed optionals, subclasses and dates in running jobs too. That parted keys from their state, published fields and rejected good dates.
Now the job's loader has a `FormerJson`. What keys may rest on stays for good, and a restore hands it on. What topics hold stays until the operator's own upgrade.
Leaving an empty `Optional` out of a key was no option, since it would change the keys that had one before.

## Classes that nobody has thought of

`GeneratedClassesTest` writes and compiles 250 random classes with subclasses, creators, wrappers, comparators, optionals, dates and nesting. The generator writes each value's JSON itself, and the test compares values by reflection, so no codec judges itself.
