# Arrays in state

## The problem

A model that is written as the manual advises keeps arrays in a class that `Codecs.json` stores. In a trial beside Flink, one get and one put of a `float[600]` took 100 µs, where a codec written by hand took 3.
Each element was boxed and reached by reflection. A put also reads its value back and writes it again, to see that it is unchanged, so a get and a put make four passes.

## What was tried

The stored form has a byte before each element, which says that it is not null. State has to stay the same across a rolling upgrade, so all options keep that byte.

| Option | A get and a put of a `float[600]`, µs | Verdict |
|---|--:|---|
| 0.6.0 | 141 | |
| A typed loop over a `ByteBuffer`, and one comparison of whole arrays for the check | 22 | Replaced |
| Typed loops over the byte array, with one check of room | 10 at first, and 5 later in the same process | Kept |
| A new form without that byte, copied in bulk | Not built | It needs new rules, and changes every stored model. |

Those are single runs on a busy machine. The figures below are the thread's CPU time from `experiments/state-codecs/StateCost.java`, under ZGC on a quiet AMD EPYC machine, with the builds in turn.

| µs, in three runs | 0.6.0's codec | Now |
|---|---|---|
| `float[600]` | 120, 122, 120 | 10.1, 10.5, 10.4 |
| `double[600]` | 99, 104, 101 | 16, 25, 20 |
| `long[600]` | 111, 113, 111 | 45, 48, 45 |
| `float[6000]` | 1,003, 1,010, 985 | 122, 124, 123 |
| `double[6000]` | 1,025, 1,050, 1,023 | 59, 41, 39 |
| A map of 600 small records, as a control | 901, 909, 902 | 922, 948, 917 |

## Leaving out the check

Two of the four passes were the check. It can fail only where the job's code has a say: in a record's own constructor, or in how a set or map compares.
A put now skips it if a class has only numbers, text, constants, arrays, lists, plain classes, and records whose constructor's bytecode is the implicit one. Objects also stopped decoding each field's name to look it up.

| µs, in three runs in turn, on the quiet machine with a small, touched heap | Before | Now |
|---|---|---|
| `float[600]` | 6.5, 4.5, 7.5 | 3.4, 2.6, 2.9 |
| `float[6000]` | 36, 39, 32 | 17, 16, 17 |
| A deque of 600 small records | 932, 1,056, 864 | 291, 177, 187 |

In single runs on an overloaded machine, skipping the check alone took the deque from 1,976 to 911 µs, and the names took it to 224.

## What is left

- The aim of 3 µs is met only just, and only with a touched heap, which explains about 4 µs of the fall from 10. An overloaded machine took 4.2 to 5.3 µs. The form without a byte before each element remains untried.
- Whole numbers are varints, and cost about 18 ns an element in each pass.
- A class with a set, a map or a time is still checked at each put.
