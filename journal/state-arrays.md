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

## What is left

- **The aim of 3 µs is missed.** With a small heap whose pages had been touched, one run on the busy machine took 6 µs. So part of the rest is probably the first use of fresh memory, which a running worker does not pay. Two of the four passes are the check.
- Whole numbers are varints, and cost about 18 ns an element in each pass.
- Collections of records are untouched, and cost 1.5 µs for each record.
