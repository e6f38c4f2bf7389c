# elder-2: the attempt at feeds-4 reordered keys in a job that was level

- **Found by** the outside test of c64844b4, which caused it. No release has it.
- **How it showed.** A 0.1.0 job's bridged topic grew from 2 to 6, and another device stamped 900 ms ahead. All 8 keys that moved came out of order, and the median latency rose from 30 to 1,199 ms.
- **Cause.** The merge held the lane's own partition behind the fast record, and a key's next record overtook in an added partition.
- **Fix.** The commit's code is undone, so [feeds-4](feeds-4.md) is open again.
- **Test.** `GrownTopicTest.norInOneThatHasGrownFurther` failed with that commit.

A migration has since ended feeds-4.
