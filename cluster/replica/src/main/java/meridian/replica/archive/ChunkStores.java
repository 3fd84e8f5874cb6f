package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.ChunkName;
import meridian.replica.peer.OutputKind;

/** A store for each kind of output, and the rules by which their chunks expire. Any thread may call. */
final class ChunkStores implements ArchivedFiles {
    /** Even a disk that is low keeps this share of the market data, for subscribers who are a moment behind. */
    private static final int LEAST_MARKET_DATA_SHARE = 4;

    private final ChunkStore marketData;
    private final ChunkStore privateOutput;
    private final long keptBytes;
    private volatile long keepFromSecond = Long.MIN_VALUE;

    ChunkStores(Path nodeDirectory, long keptBytes, BiConsumer<Chunk, String> onDamage) throws IOException {
        this.keptBytes = keptBytes;
        marketData = new ChunkStore(directoryOf(OutputKind.MARKET_DATA, nodeDirectory), onDamage);
        privateOutput = new ChunkStore(directoryOf(OutputKind.PRIVATE, nodeDirectory), onDamage);
    }

    static Path directoryOf(OutputKind kind, Path nodeDirectory) {
        return nodeDirectory.resolve(kind == OutputKind.MARKET_DATA ? "market-data" : "output");
    }

    ChunkStore of(OutputKind kind) {
        return kind == OutputKind.MARKET_DATA ? marketData : privateOutput;
    }

    List<ChunkStore> all() {
        return List.of(privateOutput, marketData);
    }

    void keepFrom(long second) {
        keepFromSecond = second;
    }

    /** Deletes one file if any may go, and returns whether it has. No shortage of room shortens the retention period. */
    boolean expireOne(boolean diskIsLow) throws IOException {
        return privateOutput.expireOldest(keepFromSecond, diskIsLow ? 0 : keptBytes)
                || marketData.expireOldest(Long.MAX_VALUE, marketDataBytes(diskIsLow))
                || (diskIsLow && (privateOutput.deleteASpare() || marketData.deleteASpare()));
    }

    long marketDataBytes(boolean diskIsLow) {
        return diskIsLow ? keptBytes / LEAST_MARKET_DATA_SHARE : keptBytes;
    }

    /** No replay is made for market data alone, but one fills its gaps too. */
    boolean awaitsReplay() {
        return !privateOutput.replayableGaps(privateOutput.throughSequence()).isEmpty();
    }

    @Override
    public Optional<ChunkName> newestChunk(OutputKind kind, long afterSequence, long throughSequence) {
        Chunk chunk = of(kind).holdings().newestIn(new Span(afterSequence, throughSequence));
        return Optional.ofNullable(chunk).map(Chunk::name);
    }

    @Override
    public Path chunkFile(OutputKind kind, long throughSequence) {
        return Optional.ofNullable(of(kind).holdings().after(throughSequence - 1))
                .filter(chunk -> chunk.throughSequence() == throughSequence)
                .orElseThrow()
                .path(of(kind).directory());
    }

    @Override
    public long needsHistoryAfter() {
        return Math.min(
                privateOutput.completeThrough(), privateOutput.holdings().madeBefore(keepFromSecond));
    }

    @Override
    public long givenUpThrough() {
        return privateOutput.holdings().expiredThrough();
    }
}
