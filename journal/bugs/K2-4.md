# K2-4: two unmounted disks counted as lost ones

See [brokers-2](brokers-2.md). `CatchUpTest.oneEmptyDiskHealsButTwoWait` shows it.
If every disk is unmounted, the brokers still found a new cluster. It has no topics, and is never mixed with the old one.
