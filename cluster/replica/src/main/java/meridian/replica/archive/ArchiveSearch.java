package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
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

    /** @param replayIsDue whether a replay is yet to fill a gap. Nothing says which messages that had */
    ArchiveAnswer answer(BooleanSupplier replayIsDue) throws IOException {
        long rearrangements = holdings.rearrangements();
        long through = holdings.throughSequence();
        for (Chunk chunk = startingChunk(through);
                chunk != null && !stopped && openedAfterAFind < MOST_OPENED_AFTER_A_FIND;
                chunk = store.nextThatMayHold(question.stream(), chunk.throughSequence())) {
            visit(chunk, question.fromNumber() + found, this::collect);
        }
        for (Chunk damaged : holdings.damaged()) {
            if (found == 0) {
                visit(damaged, question.fromNumber(), this::collect);
            }
        }
        if (found > 0) {
            return messages;
        }
        settled = nextHeld != NONE || (through > 0 && through >= question.producedBy());
        inDoubt |= replayIsDue.getAsBoolean() || holdings.rearrangements() != rearrangements;
        return new ArchiveAnswer(settled && !inDoubt ? ArchiveAnswer.GONE : ArchiveAnswer.LATER, nextHeld, question);
    }

    /** After the answer: whether what was asked for may be newer than every chunk. */
    boolean mayBeUnwritten() {
        return !settled;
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

    /**
     * Bisects for the last chunk in which the stream starts by the number, or else the first that has it, stepping over those that
     * lack it. It works back from the end in growing strides, so that finding recent output costs no more in a large archive.
     */
    private Chunk startingChunk(long through) throws IOException {
        Chunk startsBy = null;
        Chunk startsLater = null;
        long low = 0;
        long high = through;
        while (low < high) {
            long middle = Math.max((low + high) >>> 1, high - (through - high) - 1);
            Chunk probe = null;
            long first = NONE;
            for (long after = middle;
                    first == NONE && (probe = store.nextThatMayHold(question.stream(), after, high)) != null;
                    after = probe.throughSequence()) {
                first = firstNumberIn(probe);
            }
            if (first != NONE && first <= question.fromNumber()) {
                startsBy = probe;
                low = probe.throughSequence();
            } else {
                startsLater = first == NONE ? startsLater : probe;
                high = middle;
            }
        }
        return startsBy != null ? startsBy : startsLater;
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
        if (!goOn.getAsBoolean()) {
            inDoubt = true;
            return;
        }
        openedAfterAFind += found > 0 ? 1 : 0;
        try {
            reader.visit(chunk.path(store.directory()), question.stream(), fromNumber, visitor);
        } catch (NoSuchFileException | ChunkReader.DamagedException damage) {
            // A chunk that has expired or been mended meanwhile shrinks, or is written over. That is no damage.
            store.markDamaged(chunk, damage.getMessage());
        }
    }
}
