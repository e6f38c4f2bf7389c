# splice-1: a misplaced record at a resize's takeover

In a source that declares Java's partitioner, a record that is misplaced just at the takeover could count a few milliseconds late.
This was found by reading. No run has shown it, and it has no test.
