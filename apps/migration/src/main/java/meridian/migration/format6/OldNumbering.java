package meridian.migration.format6;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.sequencer.numbering.SessionNumbers;

/** The old release's own way of turning Raft entries into blocks. */
final class OldNumbering {
    private static final String NUMBERING = "meridian.sequencer.numbering.Numbering";
    private static final String STATE = "meridian.sequencer.numbering.NumberingState";
    private static final String BLOCK = "meridian.stream.block.Block";

    /** A session's ID, its epoch above the logged-in bit, its highest client order ID, and who holds its login. */
    private static final int CELLS_PER_SESSION = 4;

    private final OldRelease release;
    private final Object numbering;
    private final Function<Object, Object> buffers;
    private final OldRelease.Call apply;
    private final OldRelease.Call blockBuffer;
    private final OldRelease.Call blockLength;
    private final OldRelease.Call byteArray;

    /** @param state a checkpoint's, or null at the start of history */
    OldNumbering(OldRelease release, Object state) {
        this.release = release;
        numbering = release.constructor(NUMBERING, release.type(STATE))
                .apply(state == null ? release.constant(STATE, "EMPTY") : state);
        buffers = release.buffers();
        apply = release.method(NUMBERING, "apply");
        blockBuffer = release.method(BLOCK, "buffer");
        blockLength = release.method(BLOCK, "length");
        byteArray = release.method("org.agrona.DirectBuffer", "byteArray");
    }

    /** Empty if nothing in the entry earned a number. */
    Optional<OldBlock> apply(byte[] entry) {
        return Optional.ofNullable(apply.on(numbering, buffers.apply(entry)))
                .map(block -> Arrays.copyOf((byte[]) byteArray.on(blockBuffer.on(block)), (int) blockLength.on(block)))
                .map(OldBlock::new);
    }

    /** Of the last record so far. */
    OldStamp last() {
        return new OldStamp((long) state("sequence"), (long) state("digest"), (long) state("timeNanos"), 0);
    }

    List<SessionNumbers> sessions() {
        long[] cells = (long[]) state("sessions");
        return IntStream.iterate(0, at -> at < cells.length, at -> at + CELLS_PER_SESSION)
                .mapToObj(at -> new SessionNumbers(
                        (int) cells[at], cells[at + 1] >> 1, (cells[at + 1] & 1) == 1, cells[at + 2]))
                .toList();
    }

    private Object state(String part) {
        return release.method(STATE, part).on(release.method(NUMBERING, "state").on(numbering));
    }
}
