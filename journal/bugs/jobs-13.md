# jobs-13: each lane kept buffers as large as its largest value

- **Found by** the outside test of users' jobs.
- **How it showed.** With 32 lanes and 3 MB of state, both workers of 512m ran out of heap.
- **Cause.** A lane's buffers for cells, windows and outputs only ever grew, and no budget counted them.
- **Fix.** After each slice, `BinRunner.trim` drops those over 64 KiB, and the views of them. The script now has all 300 events answered.
- **Cost.** A lane with large values allocates its buffers again in each slice.
- **Test.** `LargeInputsTest.aLaneKeepsNoBufferThatALargeValueHasGrown`
