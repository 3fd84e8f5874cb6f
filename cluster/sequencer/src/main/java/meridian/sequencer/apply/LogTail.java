package meridian.sequencer.apply;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.stream.block.Block;

/**
 * The blocks that a Raft log gives beyond every stream. Their entries were fsynced, and may have been confirmed, although the stream
 * never had them or lost them with the power.
 *
 * @param blocks consecutive ones
 */
public record LogTail(List<Block> blocks) {
    /** A promotion discards the logs, so its sequencers keep the tail here until their streams have it. */
    public static final String FILE = "promotion-tail";

    public static final LogTail NONE = new LogTail(List.of());

    static LogTail decode(byte[] bytes) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; ) {
            Block block = new Block().wrap(bytes, offset);
            int left = bytes.length - offset;
            if (left < Block.HEADER_BYTES || !block.isPlausible() || left < block.length() || !block.isAuthentic()) {
                throw new IOException("a block of a log's tail is damaged");
            }
            blocks.add(block);
            offset += block.length();
        }
        return new LogTail(blocks);
    }

    static void encode(Block block, ByteArrayOutputStream out) {
        out.write(block.buffer().byteArray(), block.offset(), block.length());
    }

    public LogTail upTo(long sequence) {
        return new LogTail(blocks.stream()
                .filter(block -> block.lastSequence() <= sequence)
                .toList());
    }

    /** The state after the last block. Empty if there is none, or the first does not follow on from the start. */
    public Optional<NumberingState> after(NumberingState start) {
        Numbering numbering = new Numbering(start);
        return !blocks.isEmpty() && blocks.stream().allMatch(numbering::adopt)
                ? Optional.of(numbering.state())
                : Optional.empty();
    }

    /** Blocks on the disk. */
    public void save(Node node) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        blocks.forEach(block -> encode(block, bytes));
        SharedDisk.replace(fileOf(node), bytes.toByteArray());
    }

    /** The saved one, if it leads to that state. Without it the blocks have to come from a peer. */
    static LogTail savedFor(Node node, NumberingState target) {
        try {
            List<Block> saved = decode(Files.readAllBytes(fileOf(node))).blocks;
            return !saved.isEmpty() && saved.get(saved.size() - 1).digest() == target.digest()
                    ? new LogTail(saved)
                    : NONE;
        } catch (IOException missingOrDamaged) {
            return NONE;
        }
    }

    static void deleteSaved(Node node) {
        try {
            Files.deleteIfExists(fileOf(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path fileOf(Node node) {
        return node.config().directory().resolve(FILE);
    }
}
