# upkeep-4: a division needed a heap that grew with the state

- **Found by** the outside test of the operator's tools.
- **How it showed.** A resize of 800 values of 3.9 MB ended each coordinator with an `OutOfMemoryError`.
- **Cause.** A merge reads all segments at once, and each reader grew its buffer to its largest cell.
- **Fix.** A reader holds only the head of its next cell. A large cell is read when its turn comes, into one buffer that all share.
- **Cost.** The scratch file has four more bytes for each cell.
- **Test.** `CellSorterTest`.
