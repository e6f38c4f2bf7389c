# logic-3: a field that Jackson does not see was not always refused

- **Found by** the outside test of users' jobs.
- **How it showed.** An order of 1,000 cents with a private discount of 300 came to 1,000, and its invoice was written with no amount.
- **Cause.** The check was off for a class with a creator. For writing it compared only counts, so each computed getter excused one field.
- **Fix.** `UnseenFields` reads from class files which fields a creator or setter can reach, and which a getter hands out whole. Any other field refuses a new job.
  So it does an upgrade. In a subclass that no declaration names, it rejects the input, and so do a list's or map's own fields once they differ from their initial values. A job from before 0.6.0 goes on without the field, and `status` names it (`HiddenFields`). The check by counts stays, since replays and the definitions of old jobs rest on it.
- **Failed attempt.** We first read and wrote such fields under their own names. A review found that this [would publish secrets](../json-loses-nothing.md).
- **Cost.** Such a job cannot be upgraded until its class has an annotation.
- **Still open.** Until then, its JSON lacks the field as it did before, though no longer in silence.
- **Test.** `JsonFieldsTest`, `HiddenFieldsTest`, `GeneratedClassesTest`
