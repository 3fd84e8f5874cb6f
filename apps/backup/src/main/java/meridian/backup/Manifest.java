package meridian.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import meridian.backup.place.Place;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.stream.block.Block;

/**
 * How far a backup goes. It is the only object that is ever replaced, and is written after all that it names, so that nothing can go
 * missing unnoticed.
 *
 * @param startsAfter the snapshot with which the backup begins, or 0 if it has the stream from the first record
 * @param digest of the block that ends at {@code sequence}
 * @param outputAfter it has the responses and reports of the records after this one, up to {@code outputThrough}
 * @param sequencers their addresses, which tell the venue from a copy that was restored from this backup and so has its ID
 */
public record Manifest(
        int format,
        long clusterId,
        List<String> sequencers,
        long startsAfter,
        long sequence,
        long digest,
        long timeNanos,
        long outputAfter,
        long outputThrough,
        String clusterFile) {
    public static final String NAME = "manifest";
    public static final int FORMAT = 1;

    private static final int CHECKSUM_LINE_BYTES = 9;
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    public Manifest {
        sequencers = sequencers == null ? List.of() : sequencers; // Release 0.3.0 wrote none.
    }

    public static List<String> sequencersOf(ClusterConfig cluster) {
        return cluster.nodes(NodeRole.SEQUENCER).stream()
                .map(node -> node.host() + ":" + node.port())
                .toList();
    }

    /** The cluster that wrote this. Its paths mean nothing here. */
    public ClusterConfig cluster() {
        return ClusterFile.readStored(clusterFile);
    }

    /** As {@link Contents} has it. */
    public static Optional<Manifest> in(Place place) throws IOException {
        return Contents.of(place).manifest();
    }

    /** The block with which the backup ends, if that part is sound and ends with it. */
    public Optional<Block> lastBlockIn(Names.Part part, Place place) throws IOException {
        return part.lastSequence() == sequence
                ? StreamPart.lastBlockOf(part, place).filter(last -> last.digest() == digest)
                : Optional.empty();
    }

    Manifest through(Block last) {
        return new Manifest(
                format,
                clusterId,
                sequencers,
                startsAfter,
                last.lastSequence(),
                last.digest(),
                last.timeNanos(),
                outputAfter,
                outputThrough,
                clusterFile);
    }

    /** Empty if it is missing or damaged. */
    public static Optional<Manifest> asWritten(Place place) throws IOException {
        try {
            byte[] bytes = place.read(NAME);
            byte[] json = Arrays.copyOfRange(bytes, Math.min(bytes.length, CHECKSUM_LINE_BYTES), bytes.length);
            if (!Arrays.equals(bytes, withChecksum(json))) {
                return Optional.empty();
            }
            int format = JSON.readTree(json).path("format").asInt();
            if (format != FORMAT) {
                throw new BackupException(
                        "the backup in " + place + " has format " + format + ", so it needs a newer release");
            }
            return Optional.of(JSON.readValue(json, Manifest.class));
        } catch (NoSuchFileException | JacksonException unusable) {
            return Optional.empty();
        }
    }

    public void writeTo(Place place) throws IOException {
        place.write(NAME, withChecksum(JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this)));
    }

    private static byte[] withChecksum(byte[] json) {
        CRC32C crc = new CRC32C();
        crc.update(json);
        byte[] bytes = Arrays.copyOf(
                (HexFormat.of().toHexDigits((int) crc.getValue()) + "\n").getBytes(UTF_8),
                CHECKSUM_LINE_BYTES + json.length);
        System.arraycopy(json, 0, bytes, CHECKSUM_LINE_BYTES, json.length);
        return bytes;
    }
}
