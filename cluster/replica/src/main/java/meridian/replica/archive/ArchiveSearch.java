package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Answers one question from the chunks. It goes by the messages' own numbers, so a missing or damaged chunk ends an
 * answer early or makes it "gone", and can never make it skip. Blocks on the disk.
 */
final class ArchiveSearch {
    private static final long NONE = Long.MAX_VALUE;

    private final Path directory;
    private final List<Chunk> chunks;
    private final ChunkReader reader;
    private final ArchiveQuestion question;
    private final BiConsumer<Chunk, String> onDamage;
    private final ArchiveAnswer messages;
    private int found;
    private long stoppedAtNumber = NONE;

    ArchiveSearch(
            ChunkStore store,
            ChunkReader reader,
            ArchiveQuestion question,
            ArchiveAnswer messages,
            BiConsumer<Chunk, String> onDamage) {
        this.directory = store.directory();
        this.chunks = store.chunks();
        this.reader = reader;
        this.question = question;
        this.onDamage = onDamage;
        this.messages = messages.restartAt(question.fromNumber());
    }

    ArchiveAnswer answer() throws IOException {
        int next = startingChunk();
        while (next < chunks.size() && visit(next, question.fromNumber() + found, this::collect)) {
            next++;
        }
        if (found > 0) {
            return messages;
        }
        boolean settled = stoppedAtNumber != NONE
                || !chunks.isEmpty() && chunks.get(chunks.size() - 1).throughSequence() >= question.producedBy();
        return new ArchiveAnswer(settled ? ArchiveAnswer.GONE : ArchiveAnswer.LATER, stoppedAtNumber);
    }

    private boolean collect(long number, byte[] bytes, int offset, int length) {
        if (number != question.fromNumber() + found) {
            stoppedAtNumber = number;
            return false;
        }
        messages.add(bytes, offset, length);
        return ++found < question.limit() && !messages.isFull();
    }

    /** Bisects for the last chunk in which the stream starts by the number, stepping over those that lack it. */
    private int startingChunk() throws IOException {
        int best = chunks.size();
        int low = 0;
        int high = chunks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int probe = middle;
            long first = firstNumberIn(probe);
            while (first == NONE && probe + 1 < high) {
                first = firstNumberIn(++probe);
            }
            if (first <= question.fromNumber()) {
                best = probe;
                low = probe + 1;
            } else {
                best = first == NONE ? best : Math.min(best, probe);
                high = middle;
            }
        }
        return best;
    }

    private long firstNumberIn(int chunk) throws IOException {
        long[] first = {NONE};
        visit(chunk, 0, (number, bytes, offset, length) -> {
            first[0] = number;
            return false;
        });
        return first[0];
    }

    private boolean visit(int index, long fromNumber, ChunkReader.Visitor visitor) throws IOException {
        Chunk chunk = chunks.get(index);
        try {
            return reader.visit(chunk.path(directory), question.stream(), fromNumber, visitor);
        } catch (NoSuchFileException expiredMeanwhile) {
            return true;
        } catch (ChunkReader.DamagedException damage) {
            // A chunk that has expired shrinks, or is written over.
            if (Files.exists(chunk.path(directory))) {
                onDamage.accept(chunk, damage.getMessage());
            }
            return true;
        }
    }
}
