# K2-3: a restored snapshot of a device passed as a current disk

See [brokers-2](brokers-2.md). No disk stands in for an absent broker any more. `ColdStartTest.twoWaitForTheThirdThoughTheyStoppedTogether` shows it.
