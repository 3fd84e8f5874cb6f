package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.gateway.venue.VenueFeed;

/**
 * Keeps the gateways together under overload. Every replica must apply everybody's requests, so if the fastest set the pace,
 * the slowest would fall behind without limit, and its clients with it. When they have nowhere better to go, it asks the
 * others to wait. One that is far slower than the rest is not worth that, and drops out. See {@code journal/097}.
 */
final class Convoy {
    static final long NOBODY = Long.MAX_VALUE;

    private static final long FALLEN_BEHIND_NANOS = MILLISECONDS.toNanos(200);
    private static final long ABREAST_NANOS = MILLISECONDS.toNanos(50);
    private static final long HOLDING_UP_NANOS = MILLISECONDS.toNanos(1_000);
    /** Of all time, the part spent on making up an old lag. Doing that at once would stop the venue for as long. */
    private static final int MAKING_UP_DIVISOR = 4;

    private enum Place {
        ABREAST,
        AWAITED,
        DROPPED_OUT
    }

    private final PeerGateways peers;

    private Place place = Place.ABREAST;
    private long reviewedNanos;
    private long neededNanos;
    private long venueNanos;
    /** The part of its lag that the others are not yet asked to wait for. */
    private long excusedNanos;

    Convoy(PeerGateways peers) {
        this.peers = peers;
    }

    /**
     * @param progress null unless the gateway works
     * @param staying whether it has clients, and means to keep them
     * @param recovering whether an outage has just ended, whose backlog each gateway works off at its own pace
     */
    void review(long nowNanos, VenueFeed.Progress progress, boolean staying, boolean recovering) {
        excusedNanos = Math.max(0, excusedNanos - (nowNanos - reviewedNanos) / MAKING_UP_DIVISOR);
        reviewedNanos = nowNanos;
        if (progress == null) {
            place = place == Place.AWAITED ? Place.ABREAST : place;
            return;
        }
        venueNanos = progress.venueNanos();
        long lagNanos = peers.foremostVenueNanos(nowNanos) - venueNanos;
        if (place != Place.AWAITED || !peers.mostCouldGoFasterBeyond(venueNanos + ABREAST_NANOS, nowNanos)) {
            neededNanos = nowNanos;
        }
        if (lagNanos < ABREAST_NANOS || recovering || (place == Place.AWAITED && !staying)) {
            place = Place.ABREAST;
        } else if (nowNanos - neededNanos > HOLDING_UP_NANOS) {
            place = Place.DROPPED_OUT;
        } else if (place == Place.ABREAST
                && staying
                && lagNanos >= FALLEN_BEHIND_NANOS
                && !peers.mostArePromptBeyond(0, nowNanos)) {
            place = Place.AWAITED;
            excusedNanos = lagNanos - FALLEN_BEHIND_NANOS;
        }
    }

    /** It should send its clients away, until it has caught up. */
    boolean droppedOut() {
        return place == Place.DROPPED_OUT;
    }

    /** The venue time from which the others should count their requests as still in flight, or {@link #NOBODY}. */
    long ownPlaceNanos() {
        return place == Place.AWAITED ? venueNanos + excusedNanos : NOBODY;
    }

    /** The same for whichever gateway is last, this one included. */
    long rearNanos(long nowNanos) {
        return Math.min(ownPlaceNanos(), peers.lastAwaitedNanos(nowNanos));
    }

    /** This desk's fair part of what the venue can carry. */
    double share(int sessions, long nowNanos) {
        return peers.shareOfSessions(sessions, nowNanos);
    }
}
