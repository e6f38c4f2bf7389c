# splice-3: a wrong value just after a takeover that adds lanes

- **Seen.** With a first version of [annexes](../annexes.md), seed 546 of `ResizingTest` gave one wrong value, 124 ms after a takeover from two lanes to six.
- **A wrong guess.** The value came from state that expires, so we suspected expiry. It had no part.
- **Cause.** That history resizes to six lanes, restores with two, and resizes to six again. A restored job passes over what its predecessor had rejected while reading ahead, and `FormerRecords` looked that up by the lane's number and the record's offset.
  But before its splice, an added lane reads another lane's partition, at negative offsets. Those lie below any bound, so it took forwarded copies for old rejects, and its state lacked their events.
  Only annexes let a job go back to fewer lanes, so no earlier code could have that history.
- **Proof.** We took the first fix, a test for a negative offset, out of a12b1fa9. Seed 546 then failed again, 124 ms after its second takeover, and it passed with that line.
- **The same cause again.** That line left the check of signatures going by the wrong lane. If a worker of the replaced job appended a copy during a later resize, an added lane would have counted it as a new event. We found that by reading, and no run has shown it.
- **Fix.** `FormerRecords` judges a record by the partition in which it lies, and by its offset there.
- **Test.** `FormerRecordsTest` has one case for each fault. One fails on the first code, and the other on the first fix.
