package meridian.sequencer.numbering;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import meridian.stream.ingress.Batch;

/**
 * Recognises a batch that is sent again. It knows each submitter by its ID, and one that has written in its node's own name also by its
 * <em>origin</em>. Blocks name origins, so that part can be rebuilt from the stream. They must not name IDs, which are secret.
 */
final class SeenBatches {
    private static final long BY_ID = 0;
    private static final long BY_ORIGIN = 1;

    /** By ID or origin: the highest batch number, the sequence number at which that was heard, and which kind of key it is. */
    private final Table table;

    private final MessageDigest sha256;
    private final ByteBuffer scratch = ByteBuffer.allocate(32);

    SeenBatches(Table table) {
        this.table = table;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    boolean isFirstCopy(long submitter, long number, long sequence) {
        return isNew(submitter, BY_ID, number, sequence);
    }

    boolean isFirstFrom(long origin, long number, long sequence) {
        return isNew(origin, BY_ORIGIN, number, sequence);
    }

    /** It has the same node as the ID. */
    long originOf(long submitter) {
        sha256.update(scratch.putLong(0, submitter).array(), 0, Long.BYTES);
        try {
            sha256.digest(scratch.array(), 0, scratch.capacity());
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return Batch.anySubmitterOf(Batch.nodeOf(submitter)) | (scratch.getLong(0) & (Batch.anySubmitterOf(1) - 1));
    }

    /** The rows that follow from the stream alone. */
    static Table originsIn(Table all) {
        Table origins = new Table(new long[0]);
        for (int row = 0; row < all.rows(); row++) {
            if (all.third(row) == BY_ORIGIN) {
                origins.set(origins.add(all.key(row)), all.first(row), all.second(row), BY_ORIGIN);
            }
        }
        return origins;
    }

    private boolean isNew(long key, long kind, long number, long sequence) {
        int row = table.find(key);
        if (row == Table.ABSENT) {
            row = rowForNew(key, kind);
        } else if (number <= table.first(row)) {
            return false;
        }
        table.set(row, number, sequence, kind);
        return true;
    }

    private int rowForNew(long key, long kind) {
        int ofNode = 0;
        int quietest = Table.ABSENT;
        for (int row = 0; row < table.rows(); row++) {
            if (Batch.nodeOf(table.key(row)) == Batch.nodeOf(key) && table.third(row) == kind) {
                ofNode++;
                if (quietest == Table.ABSENT || table.second(row) < table.second(quietest)) {
                    quietest = row;
                }
            }
        }
        if (ofNode < Numbering.MAX_SUBMITTERS) {
            return table.add(key);
        }
        table.rekey(quietest, key);
        return quietest;
    }
}
