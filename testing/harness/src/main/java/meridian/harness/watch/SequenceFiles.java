package meridian.harness.watch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;

/** A run's copy of the sequence. Each file holds whole blocks, and is named after its first record. */
public record SequenceFiles(Path directory) {
    public Path startingAt(long sequence) {
        return directory.resolve("%012d.blocks".formatted(sequence));
    }

    /** From record 1, until the files end or the handler has had enough. */
    public void play(RecordHandler handler, BooleanSupplier hasEnough) throws IOException {
        if (!Files.exists(startingAt(1))) {
            throw new OperatorException(directory + " is not the sequence of a run: it has no "
                    + startingAt(1).getFileName());
        }
        for (Path file : files()) {
            if (!hasEnough.getAsBoolean()) {
                play(file, handler, () -> {});
            }
        }
    }

    static void play(Path file, RecordHandler handler, Runnable beforeBlock) throws IOException {
        Block block = new Block();
        RecordCursor records = new RecordCursor();
        byte[] blocks = Files.readAllBytes(file);
        for (int offset = 0; offset < blocks.length; offset += block.length()) {
            beforeBlock.run();
            if (blocks.length - offset < Block.HEADER_BYTES
                    || !block.wrap(blocks, offset).checksumMatches()) {
                throw new OperatorException(file + " is damaged at byte " + offset);
            }
            records.open(block, block.firstSequence()).deliver(handler, Long.MAX_VALUE);
        }
    }

    /** File by file, since the other directory may be on another file system. */
    public void moveTo(Path other) throws IOException {
        Files.createDirectories(other);
        for (Path file : files()) {
            Files.move(file, other.resolve(file.getFileName()));
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> entry.toString().endsWith(".blocks"))
                    .sorted()
                    .toList();
        }
    }
}
