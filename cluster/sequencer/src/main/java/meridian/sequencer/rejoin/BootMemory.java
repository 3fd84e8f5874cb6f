package meridian.sequencer.rejoin;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import meridian.platform.Node;
import meridian.platform.disk.BootPages;
import meridian.platform.disk.SharedDisk;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a member has promised, in memory that outlives its process but not a reboot, and so is in no backup of its disk. The
 * next process on this boot can tell from it that the disk has not gone back, and carries on as if it had only been paused.
 *
 * <p>A random <em>seal</em> is kept on the disk, and here a digest of it and of the lives. It is broken before the log is cut back or
 * reopened, another life is heard of, or the member stops being trusted. A backup may take each file from another moment, so the
 * seal says nothing of the log, which must hold the very entry that was fsynced last. Any thread may call.
 */
public final class BootMemory {
    /** In the node's directory. */
    public static final String LIVES_FILE = "lives";

    private static final Logger LOG = LoggerFactory.getLogger(BootMemory.class);
    private static final String PREFIX = "meridian-sequencer-";
    private static final long BROKEN = 0;
    private static final int TERM_BITS = 16;

    private static final int SEAL = 0;
    private static final int LIFE = 8;
    private static final int TERM = 16;
    /** One word, so that a kill never leaves half of it: an entry's index, and the low bits of its term. */
    private static final int SYNCED = 24;

    private static final int BYTES = 32;

    private final UnsafeBuffer words;
    private final Optional<Path> sealOnDisk;
    private final Optional<Promises> recalled;
    private volatile long breaks;

    /** @param term it may have voted in this one */
    public record Promises(long life, long term, long synced) {
        public long syncedIndex() {
            return synced >> TERM_BITS;
        }

        public boolean syncedEntryIsOf(long entryTerm) {
            return synced == pack(entryTerm, syncedIndex());
        }
    }

    BootMemory(UnsafeBuffer words, Optional<Path> sealOnDisk, boolean intact) {
        this.words = words;
        this.sealOnDisk = sealOnDisk;
        recalled = Optional.of(new Promises(words.getLong(LIFE), words.getLong(TERM), words.getLong(SYNCED)))
                .filter(promises -> intact);
        if (!intact) {
            words.putLongVolatile(SEAL, BROKEN);
            words.putLongVolatile(TERM, 0);
        }
    }

    /** Remembers nothing, so that every start is like one after a reboot. */
    public static BootMemory none() {
        return new BootMemory(new UnsafeBuffer(ByteBuffer.allocateDirect(BYTES)), Optional.empty(), false);
    }

    /** Blocks on the disk. A member can do without, so a failure is only logged. */
    public static BootMemory in(Path memory, Node node) {
        Path home = node.config().directory().toAbsolutePath();
        Path sealOnDisk = home.resolve("seal");
        try {
            UnsafeBuffer words = new BootPages(memory, PREFIX, BYTES).of(node);
            boolean intact = words.getLong(SEAL) == digest(sealOnDisk);
            return new BootMemory(words, Optional.of(sealOnDisk), intact);
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn(
                    "nothing can be kept in {}, so a restart will need the other sequencers: {}", memory, e.toString());
            sealOnDisk.toFile().delete(); // Or it would vouch for what this process is about to outdate.
            return none();
        }
    }

    /** Never {@link #BROKEN}, since the top bit is set. */
    private static long digest(Path sealOnDisk) throws IOException {
        ByteArrayOutputStream both = new ByteArrayOutputStream();
        for (Path file : List.of(sealOnDisk, sealOnDisk.resolveSibling(LIVES_FILE))) {
            if (Files.exists(file)) {
                Files.copy(file, both);
            }
        }
        return UUID.nameUUIDFromBytes(both.toByteArray()).getLeastSignificantBits();
    }

    private static long pack(long term, long index) {
        return index << TERM_BITS | term & (1 << TERM_BITS) - 1;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** What the last process left, if its seal is on the disk too. */
    public Optional<Promises> recalled() {
        return recalled;
    }

    /** Before the member votes, stands or follows in the term. */
    public void onTerm(long term) {
        for (long known = words.getLongVolatile(TERM); known < term; known = words.getLongVolatile(TERM)) {
            words.compareAndSetLong(TERM, known, term);
        }
    }

    /** After each fsync of the log, and before it is acknowledged. */
    public void onSynced(long term, long index) {
        if (index < words.getLongVolatile(SYNCED) >> TERM_BITS) {
            breakSeal();
        }
        words.putLongVolatile(SYNCED, pack(term, index));
    }

    public synchronized void breakSeal() {
        words.putLongVolatile(SEAL, BROKEN);
        breaks++;
    }

    /** Changes whenever the seal is broken, even if it was broken already. */
    public long breaks() {
        return breaks;
    }

    public boolean wantsSeal() {
        return sealOnDisk.isPresent() && !isSealed();
    }

    public boolean isSealed() {
        return words.getLongVolatile(SEAL) != BROKEN;
    }

    /** Blocks on the disk. Has no effect if the seal has been broken again since the caller found all in order. */
    public void seal(long life, long breaksWhenInOrder) throws IOException {
        SharedDisk.replace(
                sealOnDisk.orElseThrow(), bytes(ThreadLocalRandom.current().nextLong() + "\n"));
        long digest = digest(sealOnDisk.orElseThrow());
        synchronized (this) {
            if (breaks == breaksWhenInOrder) {
                words.putLongVolatile(LIFE, life);
                words.putLongVolatile(SEAL, digest);
            }
        }
    }
}
