package meridian.stream;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;

/**
 * Keeps a sequencer or a relay from helping the old site to confirm orders while a promotion chooses where history ends. A fence
 * outlasts a restart. It lapses unless it is renewed, because a command that was interrupted must not stop the venue for good. Any
 * thread may call.
 */
public final class PromotionFence {
    public static final String FILE = "promotion-fence";
    public static final long LASTS_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final String BEFORE_THE_START = "";

    private final Node node;
    private final Path file;

    /** The commands that rely on the fence. Guarded by this. */
    private final Set<String> holders = new HashSet<>();

    /** A history with fewer promotions than this is shut out. */
    private volatile int promotions;

    private volatile long untilNanos;

    public PromotionFence(Node node) throws IOException {
        this.node = node;
        file = node.config().directory().resolve(FILE);
        if (Files.exists(file)) {
            hold(BEFORE_THE_START, ByteBuffer.wrap(Files.readAllBytes(file)).getInt());
        }
    }

    /** Throws if the fence must not be raised for a promotion of that site. */
    @FunctionalInterface
    public interface Objection {
        void check(String promotedSite) throws IOException;
    }

    /** Offers the actions with which {@code meridian promote} raises and lowers the fence. */
    public void offer(Objection objection) {
        node.admin().action("raise-fence", parameters -> {
            objection.check(parameters.get("site"));
            raise(parameters.get("holder"), Integer.parseInt(parameters.get("promotions")));
            return Map.of("seconds", TimeUnit.NANOSECONDS.toSeconds(LASTS_NANOS));
        });
        node.admin().action("lower-fence", parameters -> {
            lower(parameters.get("holder"));
            return Map.of();
        });
    }

    /** Allocates nothing. */
    public boolean shutsOut(long promotionsOfAHistory) {
        return promotionsOfAHistory < promotions;
    }

    public boolean shutsOutTerm(long term) {
        return shutsOut(term / Node.TERMS_PER_PROMOTION);
    }

    /** For a duty to call now and then. Never blocks. */
    public void review(long nowNanos) {
        if (promotions > 0 && nowNanos - untilNanos >= 0) {
            node.background().execute(this::lapse);
        }
    }

    synchronized void raise(String holder, int promotionsOfTheNewHistory) throws IOException {
        int wanted = Math.max(promotions, promotionsOfTheNewHistory);
        SharedDisk.replace(
                file, ByteBuffer.allocate(Integer.BYTES).putInt(wanted).array());
        hold(holder, wanted);
    }

    synchronized void lower(String holder) throws IOException {
        if (holders.remove(holder) && holders.isEmpty()) {
            remove();
        }
    }

    private void hold(String holder, int wanted) {
        holders.add(holder);
        untilNanos = node.clock().nanoTime() + LASTS_NANOS;
        promotions = wanted;
    }

    private synchronized void lapse() {
        try {
            if (node.clock().nanoTime() - untilNanos >= 0) {
                remove();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void remove() throws IOException {
        holders.clear();
        promotions = 0;
        Files.deleteIfExists(file);
    }
}
