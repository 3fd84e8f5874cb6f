package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import meridian.core.view.NodeView;
import meridian.core.view.SessionView;
import meridian.platform.Miniature;
import meridian.protocol.Channel;
import meridian.protocol.Credential;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import org.agrona.DirectBuffer;

/** The gateway's part on the replica's thread: whatever needs the core or its history, and no sockets. */
public final class VenueRole implements Role {
    private static final int SESSION_IDS = Miniature.size(1_000_000, 256);
    private static final int QUESTIONS_PER_CYCLE = 64;
    private static final int RESPONSES_PER_REPLAY = Miniature.size(4_096, 16);
    private static final int MAX_BACKLOG_BYTES = 128 << 20;
    private static final long SEARCH_NANOS = MILLISECONDS.toNanos(100);
    private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private final ReplicaContext replica;
    private final VenueFeed feed;
    private final AbandonedSessions abandoned;
    private final Queue<Search> searches = new ArrayDeque<>();
    /** By session ID. Every response of the venue is looked up here, so it is small enough to stay in the cache. */
    private final char[] watches = new char[SESSION_IDS];

    private boolean announced;
    private long publishedSequence;
    private long publishedNanos;

    public VenueRole(ReplicaContext replica, VenueFeed feed) {
        this.replica = replica;
        this.feed = feed;
        abandoned = new AbandonedSessions(replica, sessionId -> watches[sessionId] > 0);
        publishedNanos = replica.node().clock().nanoTime() - PROGRESS_INTERVAL_NANOS;
    }

    @Override
    public void onOutput(Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
        if (watches[sessionId] > 0) {
            if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
                feed.filling()
                        .addCredential(
                                sessionId, replica.core().session(sessionId).credential());
            }
            feed.filling().addResponse(true, sessionId, number, message, offset, length);
        }
    }

    @Override
    public int poll(long nowNanos) {
        int work = 0;
        for (Consumer<VenueRole> question; work < QUESTIONS_PER_CYCLE && (question = feed.nextQuestion()) != null; ) {
            question.accept(this);
            work++;
        }
        while (!searches.isEmpty() && nowNanos - searches.element().startNanos > SEARCH_NANOS) {
            searches.remove().onEnd();
        }
        feed.handOver();
        if (feed.filling().sizeBytes() > MAX_BACKLOG_BYTES) {
            replica.node().halt("the thread that serves clients has stopped taking responses");
        }
        publishProgress(nowNanos);
        return work + abandoned.poll(nowNanos);
    }

    @Override
    public void close() {
        feed.close();
    }

    private void publishProgress(long nowNanos) {
        if (replica.certified() == publishedSequence || nowNanos - publishedNanos < PROGRESS_INTERVAL_NANOS) {
            return;
        }
        publishedSequence = replica.certified();
        publishedNanos = nowNanos;
        if (!announced) {
            NodeView self =
                    replica.core().control().node(replica.node().config().id());
            announced = self != null && self.incarnation() == replica.node().incarnation();
        }
        if (announced) {
            feed.publish(new VenueFeed.Progress(replica.core().timeNanos(), nowNanos));
        }
    }

    /**
     * The core runs ahead of what is certified, but nothing follows from this answer until the login is. A login that
     * is bound to fail must not end a connection that works, so where there is one, its first response is looked for.
     */
    void authenticate(int sessionId, String password, long firstResponse, VenueFeed.Verdict verdict) {
        SessionView session = replica.core().session(sessionId);
        if (session == null || !Credential.matches(session.credential(), password)) {
            feed.filling().addAnswer(verdict::onNotAuthorized);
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
        watches[session.id()]++;
        feed.filling().addAnswer(() -> verdict.onAdmitted(session.epoch()));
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
        watches[sessionId]--;
    }

    void replay(int sessionId, long from, LongConsumer answer) {
        replica.history().read(Channel.RESPONSE, sessionId, from, RESPONSES_PER_REPLAY, new History.Reader() {
            @Override
            public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
                feed.filling().addResponse(false, key, number, message, offset, length);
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
