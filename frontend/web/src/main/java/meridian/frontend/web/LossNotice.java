package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.query.VenueTimelines;
import meridian.protocol.TimelineName;

/**
 * Tells a key, once, that the venue has lost history. A web client does not say what it has heard, so every key that is older than the loss is
 * told. It is told by an error, because ccxt passes nothing else on to a program. For any thread.
 */
final class LossNotice {
    /** A server that restarts has forgotten whom it has told, so this must end. */
    private static final Duration TOLD_FOR = Duration.ofDays(7);

    private final int sessionId;
    private final AtomicLong toldOf = new AtomicLong(TimelineName.NONE);

    LossNotice(int sessionId) {
        this.sessionId = sessionId;
    }

    /** What every answer of the REST API says, as {@code retExtInfo}. */
    static JsonObject summary(VenueTimelines timelines) {
        JsonObject summary = new JsonObject();
        if (timelines.present() != TimelineName.NONE) {
            summary.put("timeline", TimelineName.format(timelines.present()));
        }
        timelines
                .newestAfterLoss()
                .ifPresent(after -> summary.put("lostAfterSeq", after.firstSequence() - 1)
                        .put("resumedTime", Documents.millis(after.startedNanos())));
        return summary;
    }

    void throwIfDue(Ids ids) {
        VenueTimelines.Timeline after = ids.timelines().newestAfterLoss().orElse(null);
        if (after == null || toldOf.getAndSet(after.name()) == after.name()) {
            return;
        }
        Instant resumed = Instant.EPOCH.plusNanos(after.startedNanos());
        if (ids.timelines().wasOpenedBefore(sessionId, after) && Instant.now().isBefore(resumed.plus(TOLD_FOR))) {
            throw Refusal.historyLost("history was lost: at " + resumed.truncatedTo(ChronoUnit.SECONDS)
                    + " the venue went back to seq " + (after.firstSequence() - 1)
                    + ", so later orders, fills and transfers are undone. This request has not been carried out."
                    + " Fetch your orders, fills and balances again, and then go on");
        }
    }
}
