package meridian.reference.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import meridian.protocol.sbe.BookView;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;
import meridian.reference.record.EventKind;
import meridian.reference.record.Recording;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Deals one share of one recording to its judges. Sessions and instruments are split among the shares by their ID. */
final class Hearing {
    private final Trial trial;
    private final Path recording;
    private final int share;
    private final int shares;
    private final Stamp stamp = new Stamp();
    private final Int2ObjectHashMap<Judge> sessions = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Judge> clearingSessions = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<Judge> feeds = new Long2ObjectHashMap<>();

    private final Int2ObjectHashMap<Judge> digests = new Int2ObjectHashMap<>();

    Hearing(Trial trial, Path recording, int share, int shares) {
        this.trial = trial;
        this.recording = recording;
        this.share = share;
        this.shares = shares;
    }

    void run() {
        try {
            Recording.replay(recording, this::onEvent);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sessions.values().forEach(Judge::finish);
        clearingSessions.values().forEach(Judge::finish);
        feeds.values().forEach(Judge::finish);
        digests.values().forEach(Judge::finish);
    }

    private void onEvent(Event event) {
        try {
            switch (event.kind()) {
                case FEED_SUBSCRIBED -> onFeedEvent((int) event.first(), event);
                case FEED_RECEIVED -> onFeedEvent(Messages.instrumentId(event.message()), event);
                case DIGEST_SUBSCRIBED, DIGEST_OF_SNAPSHOT, DIGEST_OF_RUN, DIGEST_OF_LEVELS -> onDigestEvent(event);
                default -> onSessionEvent(event);
            }
        } catch (IndexOutOfBoundsException e) {
            trial.violations.add(
                    Kind.GARBLED, "%s of %d cannot be read: %s", event.kind(), event.party(), event.message());
        }
    }

    private void onSessionEvent(Event event) {
        if (!isOurs(event.party())) {
            return;
        }
        Judge judge = event.kind() == EventKind.REPORT_RECEIVED
                ? clearingSessions.computeIfAbsent(event.party(), id -> new ClearingJudge(trial, stamp, id))
                : sessions.computeIfAbsent(event.party(), id -> new SessionJudge(trial, stamp, id));
        judge.onEvent(event);
    }

    private void onFeedEvent(int instrumentId, Event event) {
        if (instrumentId != 0 && isOurs(instrumentId)) {
            long key = (long) event.party() << Integer.SIZE | instrumentId;
            feeds.computeIfAbsent(key, unused -> new FeedJudge(trial, stamp, event.party(), instrumentId))
                    .onEvent(event);
        }
    }

    /** A subscription's first event is the one that names its book and its view. */
    private void onDigestEvent(Event event) {
        if (isOurs(event.party())) {
            digests.computeIfAbsent(
                            event.party(),
                            id -> event.second() == BookView.Conflated.value()
                                    ? new ConflatedJudge(trial, id, (int) event.first())
                                    : new DigestJudge(trial, id, (int) event.first()))
                    .onEvent(event);
        }
    }

    /** Mixed first, because a recording often holds every nth session. */
    private boolean isOurs(int id) {
        return Math.floorMod(Hashing.hash(id), shares) == share;
    }
}
