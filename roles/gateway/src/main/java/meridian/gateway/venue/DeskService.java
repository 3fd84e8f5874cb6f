package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import meridian.core.view.SessionView;
import meridian.platform.Miniature;
import meridian.protocol.Channel;
import meridian.protocol.Credential;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** What the replica's thread does for one desk: passes on its sessions' responses, and answers its questions. */
final class DeskService {
    private static final int QUESTIONS_PER_CYCLE = 64;
    private static final int RESPONSES_PER_REPLAY = Miniature.size(4_096, 16);
    private static final int MAX_BACKLOG_BYTES = 128 << 20;
    private static final long SEARCH_NANOS = MILLISECONDS.toNanos(100);

    private final ReplicaContext replica;
    private final VenueFeed feed;
    private final Watches watches;
    private final Waste waste;
    private final int desk;
    private final Queue<Search> searches = new ArrayDeque<>();

    DeskService(ReplicaContext replica, VenueFeed feed, Watches watches, Waste waste, int desk) {
        this.replica = replica;
        this.feed = feed;
        this.watches = watches;
        this.waste = waste;
        this.desk = desk;
    }

    VenueFeed feed() {
        return feed;
    }

    void onResponse(int sessionId, long number, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
            SessionView session = replica.core().session(sessionId);
            long venueNanos = Envelope.timeNanos(message, offset);
            int owed = waste.unitsOwed(sessionId, venueNanos);
            boolean often = waste.logsInOften(sessionId, venueNanos);
            feed.filling()
                    .addStanding(
                            sessionId, new VenueFeed.Standing(session.credential(), session.disabled(), owed, often));
        }
        feed.filling().addResponse(true, sessionId, number, message, offset, length);
    }

    int poll(long nowNanos) {
        int work = 0;
        for (Consumer<DeskService> question; work < QUESTIONS_PER_CYCLE && (question = feed.nextQuestion()) != null; ) {
            question.accept(this);
            work++;
        }
        while (!searches.isEmpty() && nowNanos - searches.element().startNanos > SEARCH_NANOS) {
            searches.remove().onEnd();
        }
        feed.handOver();
        if (feed.filling().sizeBytes() > MAX_BACKLOG_BYTES) {
            replica.node().halt("a thread that serves clients has stopped taking responses");
        }
        return work;
    }

    /**
     * The core runs ahead of what is certified, but nothing follows from this answer until the login is. A login that
     * is bound to fail must not end a connection that works, so where there is one, its first response is looked for.
     */
    void authenticate(int sessionId, String password, long firstResponse, VenueFeed.Verdict verdict) {
        SessionView session = replica.core().session(sessionId);
        if (session == null || !Credential.matches(session.credential(), password)) {
            feed.filling().addAnswer(() -> verdict.onNotAuthorized("the session ID or the password is wrong"));
            return;
        }
        if (session.disabled()) {
            feed.filling().addAnswer(() -> verdict.onNotAuthorized("the session is disabled"));
            return;
        }
        long next = replica.core().lastNumber(Channel.RESPONSE, sessionId) + 1;
        if (!session.loggedIn() || firstResponse == 0 || firstResponse == next) {
            admit(session, verdict);
        } else if (firstResponse > next) {
            feed.filling().addAnswer(verdict::onNotYet);
        } else {
            Search search = new Search(sessionId, password, verdict);
            searches.add(search);
            replica.history().read(Channel.RESPONSE, sessionId, firstResponse, 1, search);
        }
    }

    private void admit(SessionView session, VenueFeed.Verdict verdict) {
        watches.start(session.id(), desk);
        feed.filling().addAnswer(() -> verdict.onAdmitted(session.epoch(), session.kind()));
    }

    /** Finds out whether a response is gone. Unless history says so soon, the login goes ahead. */
    private final class Search implements History.Reader {
        private final long startNanos = replica.node().clock().nanoTime();
        private final int sessionId;
        private final String password;
        private final VenueFeed.Verdict verdict;
        private boolean over;

        Search(int sessionId, String password, VenueFeed.Verdict verdict) {
            this.sessionId = sessionId;
            this.password = password;
            this.verdict = verdict;
        }

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {}

        @Override
        public boolean isWanted() {
            return !over;
        }

        @Override
        public void onEnd() {
            if (!over) {
                over = true;
                authenticate(sessionId, password, 0, verdict); // The password may have changed meanwhile.
            }
        }

        @Override
        public void onGone(long oldestRetained) {
            if (!over) {
                over = true;
                feed.filling().addAnswer(() -> verdict.onGone(oldestRetained));
            }
        }
    }

    void unwatch(int sessionId) {
        watches.end(sessionId, desk);
    }

    void replay(int sessionId, long from, LongConsumer answer) {
        replica.history().read(Channel.RESPONSE, sessionId, from, RESPONSES_PER_REPLAY, new History.Reader() {
            @Override
            public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
                feed.filling().addResponse(false, key, number, message, offset, length);
            }

            @Override
            public boolean isWanted() {
                return (watches.desks(sessionId) & 1 << desk) != 0;
            }

            @Override
            public void onEnd() {
                feed.filling().addAnswer(() -> answer.accept(0));
            }

            @Override
            public void onGone(long oldestRetained) {
                feed.filling().addAnswer(() -> answer.accept(oldestRetained));
            }
        });
    }
}
