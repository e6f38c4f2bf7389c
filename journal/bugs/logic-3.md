# logic-3: a field that Jackson does not see was not always refused

- **Found by** the outside test of users' jobs.
- **How it showed.** An order of 1,000 cents with a private discount of 300 came to 1,000, and its invoice was written with no amount.
- **Cause.** The check was off for a class with a creator. For writing it compared only counts, so each computed getter excused one field.
- **Fix.** `UnseenFields` reads from class files which fields a creator or setter can reach, and which a getter hands out whole. Any other field refuses a new job.
  From rules 6, a running job reads and writes it under its own name, and so does any job for a subclass that no declaration names. A list or map with fields of its own is rejected once they differ from their initial values. The check by counts stays, since replays and the definitions of old jobs rest on it.
- **Cost.** A running job's sinks may gain properties.
- **Still open.** A field of such a job or subclass that state could not hold either, such as a lock, a `LongAdder` or a pointer to its parent, is still left out. So is an unseen field of a source's class that has the shape of an array.
- **Test.** `JsonFieldsTest`, `GeneratedClassesTest`
