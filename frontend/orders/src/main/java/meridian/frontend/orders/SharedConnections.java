package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import meridian.platform.net.Link;
import meridian.platform.net.shared.SharedLinks;

/** A desk's {@linkplain SharedConnection shared connections}, and the places that they save. */
final class SharedConnections {
    /** A place stands for a file. A channel needs none, but it does need memory. */
    static final int CHANNELS_PER_PLACE = 8;

    private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);

    private final SharedLinks links = new SharedLinks();
    private final List<SharedConnection> open = new ArrayList<>();

    // Over all of them, each's first excepted, which has a whole place for the file.
    private int furtherChannels;
    private int furtherSessions;

    private long roundNanos;

    SharedConnections(long nowNanos) {
        roundNanos = nowNanos;
    }

    void begin(Link link, ClientPackets packets) {
        SharedConnection shared = new SharedConnection(link, links, packets, this);
        open.add(shared);
        link.attach(shared);
        shared.begin();
    }

    /** Delivers what paused channels have kept. */
    int poll(long nowNanos) {
        if (nowNanos - roundNanos >= ROUND_NANOS) {
            roundNanos = nowNanos;
            open.removeIf(SharedConnection::isClosed);
            open.forEach(SharedConnection::visit);
        }
        return links.report();
    }

    /** Returns whether there is more to do at once. */
    boolean flush() {
        links.flush();
        return links.hasReports();
    }

    /** Their channels stay, and their clients connect afresh for more. */
    void takeNoMoreChannels() {
        open.forEach(SharedConnection::takeNoMoreChannels);
    }

    void count(int channels, int sessions) {
        furtherChannels += channels;
        furtherSessions += sessions;
    }

    int placesSavedByChannels() {
        return furtherChannels - furtherChannels / CHANNELS_PER_PLACE;
    }

    int placesSavedBySessions() {
        return furtherSessions - furtherSessions / CHANNELS_PER_PLACE;
    }
}
