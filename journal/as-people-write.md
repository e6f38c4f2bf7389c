# Settings and JSON as people write them

## Settings

Four lines were accepted and then meant something else or nothing: a path with `~` and a `;` comment, `kafka.bootstrap.servers`, a section `[Worker-0]` for `worker-0`, and `standbys` in a worker's section.

All are now refused with their line. Obeying them was the other option. But `~` differs between the users who run a command and a node, and a store is settled for good. A `;` can be part of a password.
A node's kind is known only when it starts, so the node checks its own section. A section for a name that no node resembles cannot be judged, since that node may start later.

## JSON

Devices write a closing NUL, `1450.0` for an integer, and ISO 8601 without seconds or separators. These have one meaning, and were rejected. They are read from the fifth rules on, so earlier input replays as it did.

Jackson's own setting for floats cuts `1.5` short too, and goes through a `double`. So a wrapper looks at the exact decimal, and hands Jackson an integer if it is one.
A time is rewritten only after Java's parser has refused it, so the forms that were read before cost the same, and the new ones cost an exception.

These are nanoseconds of thread CPU for one decoding, with old and new in turn on a busy machine.

| Value | Before | First try | Now |
|---|---|---|---|
| Six fields, three of them integers | 1,045, 1,030, 1,131 | 1,465, 1,466, 1,460 | 1,159, 1,078, 1,095 |
| A `long[]` of 20 | 473, 543, 454 | 1,538, 1,598, 1,400 | 816, 495, 472 |

The first try read an array's elements one by one, and called Jackson's reader through a method that all its wrappers share. The object allocates 3,144 bytes as before, and the array 32 more.
