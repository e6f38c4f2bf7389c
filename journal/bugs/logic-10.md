# logic-10: a job started, and then its sink refused every value

- **Found by** the outside test of users' jobs.
- **How it showed.** Each total of a window, a `Map<Currency, Long>`, was rejected.
- **Cause.** A map is written sorted, and the check took all of the JDK's classes for comparable.
- **Fix.** From rules 6, keys with no common order are sorted by their names. Names that coincide, or that show an object's address, are rejected. A sink of a sealed interface is written ([logic-2](logic-2.md)). A source's record with an ignored primitive, which could never be read, refuses a new job.
- **Cost.** The keys of a map are turned into names twice, unless they are text, integers or constants.
- **Test.** `JsonValuesTest.keysWithNoOrderAreSortedByTheirNames`, `JsonFieldsTest.anUnseenFieldRefusesANewJob`
