package dev.tidewater.fleet;

/// Finds the first of a codebook's prototypes that is nearest to some signals.
interface Search {
    /// The Vector API is an incubator module. Workers have it, but a JVM that tests or checks the job need not.
    Search FASTEST =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() ? new VectorSearch() : new PlainSearch();

    /// The prototypes' pairs of signals start at `pairsAt`, as [Codebook#pair] lays them out.
    int nearest(byte[] bytes, int pairsAt, int[] signals);
}
