package meridian.sequencer.raft;

import static meridian.sequencer.raft.SegmentScan.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import meridian.sequencer.numbering.Entry;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a file that Ratis has written, followed by the zeros that it writes ahead. */
class SegmentScanTest {
    private static final int ENTRIES = 24;

    private final SplittableRandom random = new SplittableRandom(1);

    /** Where each entry starts, and where the last ends. */
    private final List<Integer> starts = new ArrayList<>(List.of(8));

    private byte[] file;

    @TempDir
    Path directory;

    @BeforeEach
    void writeASegmentOfRandomPayloads() throws IOException {
        writeASegment(random::nextBytes);
    }

    private void writeASegment(Consumer<byte[]> payloads) throws IOException {
        Path path = directory.resolve("segment");
        starts.subList(1, starts.size()).clear();
        try (var out = new SegmentedRaftLogOutputStream(
                path.toFile(), false, 1 << 20, 1 << 16, ByteBuffer.allocateDirect(1 << 16))) {
            for (int index = 0; index < ENTRIES; index++) {
                byte[] data = new byte[random.nextInt(index % 2 == 0 ? 60 : 1_500)];
                payloads.accept(data);
                LogEntryProto entry = LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                        .build();
                out.write(entry);
                starts.add(starts.get(index) + CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES);
            }
        }
        file = Arrays.copyOf(Files.readAllBytes(path), 1 << 16);
    }

    @Test
    void aWholeSegmentIsReadToItsEnd() {
        assertThat(SegmentScan.of(ByteBuffer.wrap(file)))
                .isEqualTo(new SegmentScan(ENTRIES, starts.get(ENTRIES), false));
    }

    @Test
    void whicheverSectorsOfTheLastWriteLandItIsOnlyTorn() {
        for (int trial = 0; trial < 20_000; trial++) {
            int syncedEntries = random.nextInt(ENTRIES);
            int syncedBytes = syncedEntries == 0 && random.nextBoolean() ? 0 : starts.get(syncedEntries);
            byte[] torn = file.clone();
            for (int sector = syncedBytes / SECTOR_BYTES; sector * SECTOR_BYTES < starts.get(ENTRIES); sector++) {
                if (random.nextInt(4) == 0) {
                    Arrays.fill(
                            torn, Math.max(syncedBytes, sector * SECTOR_BYTES), (sector + 1) * SECTOR_BYTES, (byte) 0);
                }
            }
            int length = random.nextBoolean() ? torn.length : random.nextInt(syncedBytes, starts.get(ENTRIES));

            SegmentScan scan = SegmentScan.of(ByteBuffer.wrap(Arrays.copyOf(torn, length)));

            assertThat(scan.damaged()).as("trial %d", trial).isFalse();
            assertThat(scan.entries()).isGreaterThanOrEqualTo(syncedEntries);
        }
    }

    /** A trader who knows the format, and the terms and indices to come. */
    @Test
    void payloadsThatHoldEntriesOfTheirOwnAreOnlyTornToo() throws IOException {
        byte[] earlier = file;
        List<Integer> earlierStarts = List.copyOf(starts);
        writeASegment(data -> {
            int nextIndex = Math.min(starts.size(), ENTRIES - 1);
            System.arraycopy(earlier, earlierStarts.get(nextIndex), data, 0, data.length);
        });

        whicheverSectorsOfTheLastWriteLandItIsOnlyTorn();
    }

    @Test
    void aLostSectorIsATearEvenIfATraderMadeTheChecksumSurviveIt() throws IOException {
        // A word and its own CRC, taken from 0 rather than from all ones, add nothing to any CRC that covers them.
        byte[] word = {1, 2, 3, 4};
        byte[] neutral = ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(word)
                .putInt(crc(word) ^ crc(new byte[word.length]))
                .array();
        int survivals = 0;
        for (int shift = 0; shift < neutral.length; shift++) {
            byte[] input = new byte[4 * SECTOR_BYTES];
            for (int i = 0; i < input.length; i++) {
                input[i] = neutral[(i + shift) % neutral.length];
            }
            byte[] written = segmentOf(input);
            byte[] torn = written.clone();
            Arrays.fill(torn, 2 * SECTOR_BYTES, 3 * SECTOR_BYTES, (byte) 0);
            survivals += crc(torn) == crc(written) ? 1 : 0;

            assertThat(SegmentScan.of(ByteBuffer.wrap(torn)))
                    .isEqualTo(new SegmentScan(0, SegmentScan.HEADER.length, false));
        }
        assertThat(survivals).isPositive();
    }

    @Test
    void aSectorOfZerosThatATraderWroteIsNoTear() throws IOException {
        byte[] written = segmentOf(new byte[4 * SECTOR_BYTES + 1]);

        assertThat(SegmentScan.of(ByteBuffer.wrap(written)).entries()).isOne();
    }

    private byte[] segmentOf(byte[] input) throws IOException {
        Entry.seal(new UnsafeBuffer(input), input.length);
        Path path = directory.resolve("one entry");
        try (var out = new SegmentedRaftLogOutputStream(
                path.toFile(), false, 1 << 20, 1 << 16, ByteBuffer.allocateDirect(1 << 16))) {
            out.write(LogEntryProto.newBuilder()
                    .setTerm(1)
                    .setStateMachineLogEntry(
                            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(input)))
                    .build());
        }
        return Files.readAllBytes(path);
    }

    private static int crc(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    @Test
    void aBurstOfBadBytesIsDamageWhereverItFalls() {
        byte[] burst = new byte[16];
        for (int at = 0; at + burst.length <= starts.get(ENTRIES); at++) {
            random.nextBytes(burst);
            ByteBuffer damaged = ByteBuffer.wrap(file.clone()).put(at, burst);
            assertThat(SegmentScan.of(damaged).damaged()).as("at byte %d", at).isTrue();
        }
    }

    @Test
    void anyFlippedBitIsDamage() {
        for (int at = 0; at < starts.get(ENTRIES); at++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                file[at] ^= (byte) (1 << bit);
                assertThat(SegmentScan.of(ByteBuffer.wrap(file)).damaged())
                        .as("bit %d of byte %d", bit, at)
                        .isTrue();
                file[at] ^= (byte) (1 << bit);
            }
        }
    }
}
