package meridian.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Function;
import meridian.platform.NodeConfig;

/** A link to a replica outside the pair, which lasts only while questions that the pair has refused are put to it. */
final class ThirdLink {
    /** It outlasts a question, so that a slow handshake is of use to the next attempt. */
    private static final long UNWANTED_NANOS = MILLISECONDS.toNanos(1_000);

    /** Each review asks for it anew, so it is free for another replica after this long. */
    private static final long FREE_NANOS = MILLISECONDS.toNanos(15);

    private static final long REDIAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long SILENT_NANOS = MILLISECONDS.toNanos(1_000);

    private final Function<NodeConfig, Source> dial;

    private Source source;
    private long wantedNanos;
    private boolean hasServed;

    ThirdLink(Function<NodeConfig, Source> dial) {
        this.dial = dial;
    }

    /** Null if there is none. */
    Source source() {
        return source;
    }

    void want(NodeConfig replica, long nowNanos) {
        if (source == null
                || (source.isClosed() && source.silentNanos(nowNanos) >= REDIAL_NANOS)
                || (source.replica != replica && nowNanos - wantedNanos >= FREE_NANOS)) {
            close();
            source = dial.apply(replica);
        }
        wantedNanos = source.replica == replica ? nowNanos : wantedNanos;
    }

    /** Whether the link has come up since the last {@link #poll}. A login may be waiting for that. */
    boolean hasNews() {
        return source != null && source.isServing() && !hasServed;
    }

    void poll(long nowNanos) {
        if (source == null) {
            return;
        }
        hasServed |= source.isServing();
        if (nowNanos - wantedNanos > UNWANTED_NANOS || source.isOverdue(source.silentNanos(nowNanos), SILENT_NANOS)) {
            close();
        } else {
            source.poll(nowNanos);
        }
    }

    void takeEarlyFrames() {
        if (source != null) {
            source.takeEarlyFrames();
        }
    }

    void close() {
        if (source != null) {
            source.close();
        }
        source = null;
        hasServed = false;
    }
}
