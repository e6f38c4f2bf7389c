# splice-3: a wrong value of expiring state after a takeover

A trial fix of [lanes-1](lanes-1.md) kept a source's partitions, and put further lanes in a topic of the job. With it, seed 546 of `ResizingTest` gave one wrong value of expiring state, 124 ms after a takeover from two lanes to six.
That seed passes without the change. The change may cause the fault, or may only draw a history that shows a fault that was already there. It has no test.
