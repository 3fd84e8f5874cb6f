package meridian.frontend.common;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import meridian.delivery.LoginClaim;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.GuestQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The queries that one connection makes for other sessions. None waits for another. A password is first checked as that of any login, so
 * guessing it is no quicker here, and the replica checks it again with each query.
 */
final class Guests {
    /** About 30,000 queries a second. */
    static final int READING_SHARE = 8;

    private static final int MOST_UNANSWERED = 1_024;

    /** As many as an account could have on connections of its own. */
    private static final int MOST_ASKED_PER_ACCOUNT = 16;

    private static final int QUERY_OFFSET = Envelope.HEADER_BYTES + GuestQueryDecoder.BLOCK_LENGTH;

    private final SoupConnection client;
    private final FrontEnd frontEnd;
    private final Map<LoginClaim, Login> logins = new HashMap<>();
    private final Queue<Guest> waiting = new ArrayDeque<>();
    private final Set<Guest> asked = new HashSet<>();

    Guests(SoupConnection client, FrontEnd frontEnd) {
        this.client = client;
        this.frontEnd = frontEnd;
    }

    /** Returns false to be given the same request again later. */
    boolean add(DirectBuffer request) throws MalformedPacketException {
        if (request.capacity() < QUERY_OFFSET + Envelope.HEADER_BYTES) {
            throw new MalformedPacketException("a GuestQuery must be followed by a query");
        }
        if (waiting.size() + asked.size() >= MOST_UNANSWERED) {
            return false;
        }
        GuestQueryDecoder envelope = client.decode(new GuestQueryDecoder(), request);
        return waiting.add(new Guest(
                envelope.queryId(),
                new LoginClaim(envelope.sessionId(), envelope.password()),
                new UnsafeBuffer(request, QUERY_OFFSET, request.capacity() - QUERY_OFFSET)));
    }

    int poll(long nowNanos) {
        int before = waiting.size();
        try {
            for (int left = before; left > 0 && client.hasRoom(); left--) {
                Guest guest = waiting.remove();
                if (!guest.takeTurn(nowNanos)) {
                    waiting.add(guest);
                }
            }
        } catch (MalformedPacketException e) {
            client.drop(Notice.Code.PROTOCOL_ERROR, e.getMessage());
        }
        return before - waiting.size();
    }

    void end() {
        logins.values().forEach(Login::endFirstCheck);
        asked.forEach(guest -> frontEnd.guestQueries.decrementAndGet(guest.owner()));
        asked.clear();
    }

    /** One query. */
    private final class Guest implements ClientQueries.Asking {
        private final long queryId;
        private final LoginClaim claim;
        private final DirectBuffer query;
        private final ClientQueries queries = new ClientQueries(client, frontEnd, this);
        private Login login;

        Guest(long queryId, LoginClaim claim, DirectBuffer query) {
            this.queryId = queryId;
            this.claim = claim;
            this.query = query;
            logIn();
        }

        /** It is refused only by a state that is newer than its login, and admitted by any, since the answer proves its own age. */
        private void logIn() {
            login = logins.computeIfAbsent(
                    claim,
                    first -> new Login(
                            client,
                            frontEnd,
                            Integer.toString(claim.sessionId()),
                            claim.password(),
                            true,
                            verdict -> {}));
        }

        /** Returns whether it has been put to the replicas, or refused. */
        boolean takeTurn(long nowNanos) throws MalformedPacketException {
            login.poll();
            if (login.holds()) {
                return frontEnd.guestQueries.get(owner()) < MOST_ASKED_PER_ACCOUNT && ask(nowNanos);
            }
            if (login.verdict() == null && !login.hasAwaitedOutputInVain(nowNanos)) {
                return false;
            }
            logins.remove(claim, login);
            queries.refuse(queryId, login.verdict() == null ? RefusalReason.Behind : RefusalReason.NotPermitted);
            return true;
        }

        private boolean ask(long nowNanos) throws MalformedPacketException {
            boolean isTaken = queries.ask(Envelope.templateId(query, 0), query, nowNanos);
            if (queries.awaitsAnswer()) {
                asked.add(this);
                frontEnd.guestQueries.incrementAndGet(owner());
            } else if (!isTaken) {
                client.serveSoon();
            }
            return isTaken;
        }

        @Override
        public int owner() {
            return ClientPort.owner(claim.sessionId(), login.verdict());
        }

        @Override
        public LoginClaim claim() {
            return login.claim;
        }

        @Override
        public boolean isOperator() {
            return login.verdict().kind() == SessionKind.Operator;
        }

        @Override
        public void onAnswered(boolean hasAccess) {
            if (asked.remove(this)) {
                frontEnd.guestQueries.decrementAndGet(owner());
                if (!hasAccess) {
                    logins.remove(claim, login);
                    logIn();
                    waiting.add(this);
                    client.serveSoon();
                }
            }
        }
    }
}
