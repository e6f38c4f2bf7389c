# K2-12: a store that does not sync, or `replicated`, loses data in a power cut

- **Found by** `experiments/power-cut`.
- **`replicated`** is no longer chosen by default: see [LESS-2](LESS-2.md). An operator who sets it asks for acknowledgements from memory.
- **The store is not fixed, and no client can fix it.** S3's protocol has no request to sync, and no answer that says whether one happened. A store that acknowledges from memory
  gives the same answers as one that syncs, up to the cut, so no check can refuse it. What is left is the repair from workers' disks, and the condition in `docs/deploying.md`.
- **Test.** `DamagedStoreTest.aPowerCutLosesNothingThoughTheStoreDoesNotSync`, which is expected to fail.
