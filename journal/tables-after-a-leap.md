# Tables after a leap

**Problem.** `set-time-back` has a leap's input count at the leap's end. The changes that this input had seen must count by then, although their timestamps are later. Changes from after the leap must keep their times.

| Option | Verdict |
|---|---|
| Read the topic again, and bring back what is still in the future | It was built first, and gave [keel-2](bugs/keel-2.md). The present moves on while the topic is read, so a short leap's timestamps pass for right. |
| Bring back every timestamp after the command's present | Changes that are written while the job goes back would count early (reasoning). |
| Have all of a leap's changes count from its start | A short leap can last for hours, and most of its input keeps its timestamps. That input would see hours of later changes (reasoning). |
| Bring back every settled time up to the furthest lane's | After a leap of a day, a table with an hour's delay would have right changes count early (reasoning). |
| **Keep the leap's updates of the table log, and end them at the time of the leap's input** | It was built. The log already says what the input saw, so nothing is dated again. |

A keyed table has no such log. Its bridge gets the ends of its partitions at the command, and brings back only records before them.

The leap's end is the first right timestamp after it, or the last one that stays if that is later. Of several lanes the earliest counts.
A leap is short if some lane's timestamps run through the present with no step of about the leap's size. Where every lane was silent for that long, nothing shows it. The updates from the last 10 s before the end are then brought back anyway, which covers the default delay.

An acceptance with no `reach` keeps the earlier rule, so a table log from 0.5.0 adds up as it did. The leap's size is recorded with the command's losses, so an `accept-loss` that finishes it has a `reach` too.
