package meridian.backup;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import meridian.backup.place.Place;
import meridian.stream.block.Block;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;

/** Consecutive blocks of the stream, as one LZ4 frame with a checksum. */
public final class StreamPart {
    private final Map<Integer, Long> chains;
    private final byte[] blocks;
    private final int length;

    /** @param length how much of the array the blocks fill */
    public StreamPart(Map<Integer, Long> chains, byte[] blocks, int length) {
        this.chains = chains;
        this.blocks = blocks;
        this.length = length;
    }

    /** By node ID, the hash that each matching replica had after the last record. It lacks those that could not say. */
    public Map<Integer, Long> chains() {
        return chains;
    }

    public byte[] encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(length / 2);
        try (DataOutputStream out = new DataOutputStream(new LZ4FrameOutputStream(
                bytes,
                LZ4FrameOutputStream.BLOCKSIZE.SIZE_256KB,
                LZ4FrameOutputStream.FLG.Bits.BLOCK_INDEPENDENCE,
                LZ4FrameOutputStream.FLG.Bits.CONTENT_CHECKSUM))) {
            out.writeShort(chains.size());
            for (Map.Entry<Integer, Long> chain : chains.entrySet()) {
                out.writeShort(chain.getKey());
                out.writeLong(chain.getValue());
            }
            out.write(blocks, 0, length);
        }
        return bytes.toByteArray();
    }

    /** Empty unless each has its digest, and they are the records that the name says. */
    public Optional<List<Block>> blocksOf(Names.Part name) {
        List<Block> all = new ArrayList<>();
        long last = name.firstSequence() - 1;
        for (int at = 0; at < length; ) {
            Block block = new Block().wrap(blocks, at);
            if (length - at < Block.HEADER_BYTES || !block.isAuthentic() || block.firstSequence() != last + 1) {
                return Optional.empty();
            }
            all.add(block);
            last = block.lastSequence();
            at += block.length();
        }
        return Optional.of(all)
                .filter(found -> !found.isEmpty() && found.get(found.size() - 1).lastSequence() == name.lastSequence());
    }

    /** None if the part is damaged. */
    static List<Block> soundBlocksOf(Names.Part name, Place place) throws IOException {
        return decode(place.read(Names.of(name)))
                .flatMap(part -> part.blocksOf(name))
                .orElse(List.of());
    }

    static Optional<Block> lastBlockOf(Names.Part name, Place place) throws IOException {
        return soundBlocksOf(name, place).stream().reduce((earlier, later) -> later);
    }

    /** Empty if the bytes are damaged or cut short. */
    public static Optional<StreamPart> decode(byte[] bytes) {
        try (DataInputStream in = new DataInputStream(new LZ4FrameInputStream(new ByteArrayInputStream(bytes)))) {
            Map<Integer, Long> chains = new TreeMap<>();
            for (int left = in.readShort(); left > 0; left--) {
                chains.put((int) in.readShort(), in.readLong());
            }
            byte[] blocks = in.readAllBytes();
            return Optional.of(new StreamPart(chains, blocks, blocks.length));
        } catch (IOException | RuntimeException damaged) { // LZ4 refuses a damaged header with unchecked exceptions.
            return Optional.empty();
        }
    }
}
