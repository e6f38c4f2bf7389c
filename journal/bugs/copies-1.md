# copies-1: a shared value's copy differs from it in a view or an order

- **Found by** the outside test of [shared values](../shared-values.md).
- **How it shows.** One reader changes a value, so the next gets a copy. In that copy a `subList`, a `reversed` or a view of an `EnumSet` no longer follows its collection, and a `HashMap` may iterate in another order.
- **Cause.** A view is rebuilt from its serial form, and these have none that names what they show.
- **What would end it.** Count such a view as something that cannot be copied, so that the input is rejected with a reason that names `unguarded()`. That was not tried.
- **Test.** `SharedValueTest.aCopysViewOfAPartFollowsItsList`, a known bug.

**Ended** in two ways (`FaithfulCopyTest`). A `HashMap` or `HashSet` is copied with the capacity and load factor that it had, which its serial form tells. Those are noted only in a call that is being made again, so an ordinary event pays nothing.
With a load factor that is no multiple of 1/16, the copy starts in the same order but can grow a few entries later, since the JDK doubles a rounded threshold.
A view that cannot be traced is refused if the value holds something that it may show. Refusing every such view would have rejected the common `top.subList(0, 10)`, whose list is no part of the value.
Refusing a copy whose order differs was rejected too: with enums as keys that depends on the process, and so would the rejection. Other hashed collections therefore keep only what Java promises of them.

**In 0.6.0** a `ConcurrentHashMap` and its `newKeySet` keep their capacity too, from rules 6. Their serial form does not tell it, but each split of a spliterator halves the table, so the splits are counted.
Keys that collide in a `Hashtable` or in a tree of eight or more, and the keys of a `WeakHashMap` or a subclass of `HashMap`, can still come in another order. That order is the same in every process, and Java promises none.

**In 0.7.0** a `Hashtable` and the subclasses of it, of `HashMap` and of `HashSet` get the capacity that they had, from rules 7. A `Hashtable` is filled twice, since each filling reverses the keys that collide. A table in a wrapper had got the capacity that the first reader left it with, and now gets the original's.
Refusing those classes would have rejected the input of jobs that are right today, such as any with a JSON library's subclass of `HashMap`. Only a `WeakHashMap` is refused. Eight keys in one slot, and `Properties`, still keep only the order that Java promises.
