package dev.tidewater.state.rocks;

import dev.tidewater.state.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/// What the writers of one process share: RocksDB's settings, its memory and the threads that copy files.
public final class RocksHost {
    /// Whether each write goes to RocksDB at once. Otherwise writes gather on the heap, and only a cell's last one
    /// does.
    static final boolean WRITE_THROUGH = Boolean.getBoolean("rocks.through");

    private static final long MIB = 1 << 20;

    final CheckpointStore store;
    final Path directory;
    final Options options;
    /// For reading part of a checkpoint, whose other files have not been fetched.
    final Options partialOptions;
    /// What a writer's changed cells may take of the heap.
    final long changedBytes;

    final ExecutorService copiers =
            Executors.newFixedThreadPool(4, Thread.ofPlatform().name("rocks-copy-", 0).daemon().factory());
    final ExecutorService uploaders =
            Executors.newFixedThreadPool(4, Thread.ofPlatform().name("rocks-upload-", 0).daemon().factory());
    final Downloads downloads;

    public RocksHost(Path cache, CheckpointStore store, long memoryBytes, long pageCacheBytes, int threads)
            throws IOException {
        RocksDB.loadLibrary();
        this.store = store;
        boolean direct = pageCacheBytes == 0;
        if (direct) {
            store.avoidPageCache();
        }
        directory = Files.createTempDirectory(Files.createDirectories(cache), "rocks");
        downloads = new Downloads(store, Files.createDirectory(directory.resolve("downloads")));
        long heapBytes = Math.min(memoryBytes / 2, Runtime.getRuntime().maxMemory() / 3);
        changedBytes = (WRITE_THROUGH ? heapBytes / 4 : heapBytes) / threads;
        // The changed cells are within the heap, but the library and its buffers need room too.
        long nativeBytes = memoryBytes * 3 / 4;
        Cache blocks = new HyperClockCache(nativeBytes, 0, -1, false);
        options = tuned(new BlockBasedTableConfig()
                        .setBlockCache(blocks)
                        .setCacheIndexAndFilterBlocks(true)
                        .setPinL0FilterAndIndexBlocksInCache(true))
                .setCreateIfMissing(true)
                .setUseDirectReads(direct)
                .setUseDirectIoForFlushAndCompaction(direct)
                .setWriteBufferManager(new WriteBufferManager(nativeBytes / 2, blocks))
                .setWriteBufferSize(Math.min(128 * MIB, nativeBytes / 4))
                .setArenaBlockSize(256 << 10)
                .setMaxWriteBufferNumber(4)
                .setAllowConcurrentMemtableWrite(false)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setMaxBackgroundJobs(4)
                .setTargetFileSizeBase(16 * MIB)
                .setAvoidFlushDuringShutdown(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setLevel0FileNumCompactionTrigger(8)
                .setCompactionStyle(CompactionStyle.valueOf(System.getProperty("rocks.compaction", "UNIVERSAL")));
        partialOptions = tuned(new BlockBasedTableConfig().setNoBlockCache(true))
                .setCompactionStyle(options.compactionStyle())
                .setParanoidChecks(false)
                .setSkipStatsUpdateOnDbOpen(true)
                .setMaxOpenFiles(256);
    }

    private static Options tuned(BlockBasedTableConfig table) {
        return new Options()
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(table.setFilterPolicy(new BloomFilter(10))
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
    }

    public RocksBackend backend(long writer, Runnable wakeup) {
        return new RocksBackend(this, writer, wakeup);
    }
}
