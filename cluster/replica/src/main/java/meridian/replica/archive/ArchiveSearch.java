package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Answers one question from the chunks. It goes by the messages' own numbers, so a missing or damaged chunk ends an
 * answer early or makes it "later" or "gone", and can never make it skip. Blocks on the disk.
 */
final class ArchiveSearch {
    private static final long NONE = Long.MAX_VALUE;
    /** A thinly spread stream is answered in parts, so that other questions get their turn. */
    private static final int MOST_OPENED_AFTER_A_FIND = 256;

    private final ChunkStore store;
    private final Holdings holdings;
    private final ChunkReader reader;
    private final ArchiveQuestion question;
    private final ArchiveAnswer messages;
    private final BooleanSupplier goOn;
    private int found;
    private int openedAfterAFind;
    private long nextHeld = NONE;
    private boolean stopped;
    private boolean inDoubt;
    private boolean settled = true;

    /** @param goOn asked before each chunk is opened */
    ArchiveSearch(
            ChunkStore store,
            ChunkReader reader,
            ArchiveQuestion question,
            ArchiveAnswer messages,
            BooleanSupplier goOn) {
        this.store = store;
        this.holdings = store.holdings();
        this.reader = reader;
        this.question = question;
        this.goOn = goOn;
        this.messages = messages.restartFor(question);
    }

    ArchiveAnswer answer() throws IOException {
        search(holdings.whole);
        search(holdings.thinned);
        for (Chunk damaged : holdings.damaged) {
            search(List.of(damaged));
        }
        if (found > 0) {
            return messages;
        }
        settled = nextHeld != NONE || holdings.throughSequence > 0 && holdings.throughSequence >= question.producedBy();
        // Nothing says which messages a gap had.
        inDoubt |= !store.replayableGaps(holdings, holdings.throughSequence).isEmpty();
        return new ArchiveAnswer(settled && !inDoubt ? ArchiveAnswer.GONE : ArchiveAnswer.LATER, nextHeld, question);
    }

    /** After the answer: whether what was asked for may be newer than every chunk. */
    boolean mayBeUnwritten() {
        return !settled;
    }

    private void search(List<Chunk> chunks) throws IOException {
        if (found > 0) {
            return;
        }
        int next = startingChunk(chunks);
        stopped = false;
        while (next < chunks.size() && !stopped && openedAfterAFind < MOST_OPENED_AFTER_A_FIND) {
            visit(chunks.get(next++), question.fromNumber() + found, this::collect);
        }
    }

    private boolean collect(long number, byte[] bytes, int offset, int length) {
        if (number != question.fromNumber() + found) {
            nextHeld = Math.min(nextHeld, number);
            stopped = true;
        } else {
            messages.add(bytes, offset, length);
            stopped = ++found >= question.limit() || messages.isFull();
        }
        return !stopped;
    }

    /** Bisects for the last chunk in which the stream starts by the number, stepping over those that lack it. */
    private int startingChunk(List<Chunk> chunks) throws IOException {
        int best = chunks.size();
        int low = 0;
        int high = chunks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int probe = middle;
            long first = firstNumberIn(chunks.get(probe));
            while (first == NONE && probe + 1 < high) {
                first = firstNumberIn(chunks.get(++probe));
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

    private long firstNumberIn(Chunk chunk) throws IOException {
        long[] first = {NONE};
        visit(chunk, 0, (number, bytes, offset, length) -> {
            first[0] = number;
            return false;
        });
        return first[0];
    }

    private void visit(Chunk chunk, long fromNumber, ChunkReader.Visitor visitor) throws IOException {
        if (!store.index().mayHold(chunk, question.stream())) {
            return;
        }
        if (!goOn.getAsBoolean()) {
            inDoubt = true;
            return;
        }
        openedAfterAFind += found > 0 ? 1 : 0;
        try {
            reader.visit(chunk.path(store.directory()), question.stream(), fromNumber, visitor);
        } catch (NoSuchFileException | ChunkReader.DamagedException damage) {
            // A chunk that has been thinned or mended meanwhile shrinks, or is written over. Its messages are in
            // another.
            store.markDamaged(chunk, damage.getMessage());
            inDoubt |= store.holdings() != holdings;
        }
    }
}
