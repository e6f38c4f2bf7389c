# plug-2: a job that casts an Avro map to `HashMap` rejected every input after the upgrade

- **Found by** the outside test of codecs and users' jobs.
- **How it showed.** A job answered 10 of 10 inputs under 0.5.0, and none under rules 6: "TreeMap cannot be cast to HashMap". `json` state also refused such a map for its comparator. No release had this bug.
- **Cause.** The fix of [codecs-9](codecs-9.md) put a `TreeMap` in the place of Avro's `HashMap`.
- **Fix.** `TextMap` replaces it. That is a `LinkedHashMap` which tries a key's other kind of text if it lacks the one given. It begins in the order of Avro's own map, so a job sees the order of 0.5.0, and `json` state stores it with the bytes of a `HashMap`.
- **Other options.** A subclass of the plain `HashMap` loses its capacity, and so its order, in the clone that a second reader gets. A row in the changelog would have left a correct job broken.
- **Cost.** A key that is missing is looked up three times. A key that the job adds comes last, and not at the place of its hash.
- **Test.** `AvroTextsTest.aMapIsStillAHashMapInItsFormerOrder` and `jsonTakesAMapAsItDoesAHashMap`, and `AvroValuesTest` for a map with two readers.
