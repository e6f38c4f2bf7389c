# closing-1: a JSON codec kept every version of a job on a worker

- **Found by** the outside test of the fix of [codecs-1](codecs-1.md).
- **How it showed.** A job had 50 MB of static data and a state with `Codecs.json` of its own class. Each upgrade added a copy, and version 5 restarted a worker of 900m. With `Codecs.longs()` the copies were freed.
- **Cause.** All codecs shared a dozen static mappers, and a mapper remembers the classes that it has met. So do the type factory and the annotation introspector that Jackson gives every mapper by default.
  A second holder is Java itself: once a record's `equals` has run, a method handle's cache holds the class softly. Java keeps such references for a second per free megabyte, while the guard of calls counts them as live.
- **Fix.** `OwnMappers` gives each class its own mapper, with its own caches, which goes when the class does. Workers and coordinators keep unused soft references for 10 ms per free megabyte.
  The same job then held 114 MB after each of seven versions, with no restart. A probe found that Avro's codec holds no generated class.
- **Cost.** A mapper is built for each class that has a JSON codec. A job's own soft caches lose unused entries sooner.
- **Test.** `FreedClassesTest`, whose four cases failed before. No test of the project covers the soft references.
