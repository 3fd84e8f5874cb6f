package meridian.replica.snapshot;

import java.io.UncheckedIOException;
import java.util.stream.LongStream;
import meridian.platform.Admin;
import meridian.platform.Miniature;

/**
 * Reads a replica's snapshots again, to find damage while there is another copy. One that fails is offered to nobody, so that
 * it is replaced. But it may be the venue's last, and a read can fail for a reason that passes, so it is tried again for as
 * long as it could be of use.
 */
final class SnapshotCheck {
    /** A check takes the files in turn until it has read this much, so a small venue has all of them checked each time. */
    private static final int BYTES_PER_CHECK = Miniature.size(16 << 20, 1);

    private final Admin admin;
    private final SnapshotStore store;
    private final int mostSuspects;
    private long checks;

    /** @param mostSuspects a disk that spoils every file must not fill with them */
    SnapshotCheck(Admin admin, SnapshotStore store, int mostSuspects) {
        this.admin = admin;
        this.store = store;
        this.mostSuspects = mostSuspects;
    }

    /** Blocks on the disk. */
    void checkSome(long oldestRecord) {
        long[] suspects = store.suspects();
        for (int i = 0; i < suspects.length; i++) {
            if (suspects.length - i > mostSuspects || isReplaced(suspects[i], oldestRecord)) {
                store.setAsideSuspect(suspects[i]);
            } else if (store.reinstateIfSound(suspects[i])) {
                admin.event("snapshot_reinstated", suspects[i], "it passes its checksum again");
            }
        }
        long[] held = store.list();
        long bytes = 0;
        for (int count = 0; count < held.length && bytes < BYTES_PER_CHECK; count++) {
            long sequence = held[held.length - 1 - (int) (checks++ % held.length)];
            bytes += store.file(sequence).toFile().length();
            check(sequence);
        }
    }

    /** A later snapshot is not enough while the stream follows on from this one: it cannot give the output in between. */
    private boolean isReplaced(long suspect, long oldestRecord) {
        boolean leftBehind = suspect + 1 < oldestRecord;
        return LongStream.of(store.list()).anyMatch(held -> held == suspect || (leftBehind && held > suspect));
    }

    private void check(long sequence) {
        try {
            SnapshotStore.verify(store.file(sequence));
        } catch (UncheckedIOException e) {
            try {
                store.suspect(sequence);
            } finally {
                // Afterwards, so that whoever hears of it and finds a file of that name has found a sound one.
                admin.event("snapshot_damaged", sequence, e.getCause().toString());
            }
        }
    }
}
