package meridian.client.query;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.client.OrderName;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.QueryLimits;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MarginQueryEncoder;
import meridian.protocol.sbe.MarginReportDecoder;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryRefusedDecoder;
import meridian.protocol.sbe.ReferenceQueryEncoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SessionQueryEncoder;
import meridian.protocol.sbe.SessionReportDecoder;
import meridian.protocol.sbe.TransferQueryEncoder;
import meridian.protocol.sbe.TransferReportDecoder;
import meridian.protocol.sbe.VenueQueryEncoder;
import meridian.protocol.soup.LoginRequest;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Asks the front ends for queries, moving between them as needed. Each call polls the network until it has its answer, or throws
 * {@link QueryException}. No answer is older than the one before it, whichever of them gives it, unless a call has failed with {@code HistoryLost} in between. To be called from another
 * client's listener, it needs a network of its own.
 */
public final class QueryClient extends SoupReplicaConnection {
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final long ANY_AGE = -1;

    /** An answer is at most 2 s old, so one that is asked for this late reflects every record from before the call. */
    private static final long SURELY_REFLECTED_NANOS = SECONDS.toNanos(3);

    /** The same in an answer's last message and in a refusal. */
    private static final int QUERY_ID_OFFSET = Envelope.HEADER_BYTES + QueryAnsweredDecoder.queryIdEncodingOffset();

    private static final class LastFailure implements ConnectionListener {
        private String reason = "no answer";
        private boolean isFinal;

        @Override
        public void onFailed(String why) {
            isFinal = true;
        }

        @Override
        public void onDisconnected(InetSocketAddress replica, String why) {
            reason = replica + ": " + why;
        }
    }

    final AccountQueries accounts = new AccountQueries() {
        @Override
        <E extends MessageEncoderFlyweight> Replies ask(E encoder, Consumer<E> fields) {
            return QueryClient.this.ask(() -> {
                fields.accept(request(encoder));
                stamp(encoder.buffer(), encoder.offset(), queryId, floor());
                return encoder;
            });
        }
    };

    private final ClientNetwork network;
    private final LastFailure lastFailure;
    private final LongHashSet answeredTimelines = new LongHashSet();
    private long minSequence;
    private long calledNanos;
    private long queryId;
    private boolean asking;
    private Supplier<MessageEncoderFlyweight> query;
    private Replies replies;
    private RefusalReason refusal;
    private BooleanSupplier isHopeless = () -> false;
    private String sessionName = LoginRequest.SCOUTING;

    public QueryClient(
            ClientNetwork network, Clock clock, List<InetSocketAddress> replicas, int sessionId, String password) {
        this(network, clock, replicas, sessionId, password, new LastFailure());
    }

    private QueryClient(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> replicas,
            int sessionId,
            String password,
            LastFailure lastFailure) {
        super(network, clock, replicas, sessionId, password, lastFailure);
        this.network = network;
        this.lastFailure = lastFailure;
    }

    /** Later answers will reflect this record. Give it an outcome's sequence number to see that request's effect. */
    public QueryClient atLeast(long sequence) {
        minSequence = Math.max(minSequence, sequence);
        return this;
    }

    /** Before its first query. It can then ask only for reference data, but can log in even while the replicas are far behind the venue. */
    public QueryClient onlyListings() {
        sessionName = LoginRequest.LISTINGS;
        return this;
    }

    /** A call fails as soon as this holds, instead of waiting for its whole time. */
    public QueryClient givingUpWhen(BooleanSupplier condition) {
        isHopeless = condition;
        return this;
    }

    @Override
    protected LoginRequest loginRequest(String name, String secret) {
        return new LoginRequest(name, secret, sessionName, 0);
    }

    /** Whether it has given up, because the password is wrong or the session is disabled. */
    public boolean isRefused() {
        return lastFailure.isFinal;
    }

    /** See {@link AccountQueries#account}. */
    public AccountStatement account(int accountId) {
        return accounts.account(accountId);
    }

    /** See {@link AccountQueries#openOrders}. */
    public List<OwnOrder> openOrders(int accountId, int instrumentId) {
        return accounts.openOrders(accountId, instrumentId);
    }

    /** See {@link AccountQueries#order}. */
    public Optional<OwnOrder> order(int accountId, OrderName name) {
        return accounts.order(accountId, name);
    }

    /** See {@link AccountQueries#apiKeys}. */
    public List<SessionTerms> apiKeys(int accountId) {
        return accounts.apiKeys(accountId);
    }

    /** See {@link AccountQueries#timelines}. */
    public VenueTimelines timelines(int accountId) {
        return accounts.timelines(accountId);
    }

    public ReferenceData reference() {
        return ReferenceData.of(
                ask(() -> request(new ReferenceQueryEncoder()).queryId(queryId).minSequence(floor())));
    }

    /** For what never changes, such as a symbol's ID. It is answered even while the replicas are far behind the venue. */
    public ReferenceData referenceOfAnyAge() {
        return ReferenceData.of(ask(() -> request(new ReferenceQueryEncoder())
                .queryId(queryId)
                .minSequence(minSequence == 0 ? ANY_AGE : floor())));
    }

    /** For operators only. */
    public VenueState venue() {
        return VenueState.of(
                ask(() -> request(new VenueQueryEncoder()).queryId(queryId).minSequence(floor())));
    }

    /** Only an operator may ask about another's session. */
    public SessionKind sessionKind(int sessionId) {
        return session(sessionId).kind();
    }

    /** Only an operator may ask about another's session. */
    public SessionTerms sessionTerms(int sessionId) {
        return SessionTerms.of(session(sessionId));
    }

    /** Who would be liquidated if a perpetual had these terms, by ascending ID. Each 2,000 IDs are judged at a moment of their own. For operators only. */
    public List<EndangeredAccount> endangeredBy(int instrumentId, short maintenanceMarginBps, long tierQuantity) {
        return IntStream.rangeClosed(0, venue().highestAccountId() / QueryLimits.ACCOUNT_IDS_PER_ANSWER)
                .mapToObj(page -> ask(() -> request(new MarginQueryEncoder())
                        .queryId(queryId)
                        .minSequence(floor())
                        .instrumentId((short) Math.min(instrumentId, Short.MAX_VALUE))
                        .maintenanceMarginBps(maintenanceMarginBps)
                        .tierQuantity(tierQuantity)
                        .firstAccountId(page * QueryLimits.ACCOUNT_IDS_PER_ANSWER)))
                .flatMap(answer -> answer.all(new MarginReportDecoder(), EndangeredAccount::of).stream())
                .toList();
    }

    /** Whether a client is using the session for requests. Only an operator may ask about another's. */
    public boolean isLoggedIn(int sessionId) {
        return session(sessionId).loggedIn() == Flag.Yes;
    }

    private SessionReportDecoder session(int sessionId) {
        return ask(() -> request(new SessionQueryEncoder())
                        .queryId(queryId)
                        .minSequence(floor())
                        .sessionId(sessionId))
                .only(new SessionReportDecoder());
    }

    /**
     * What a reference did, for operators only. An answer can be 2 s old, so call {@link #atLeast} first to be sure that it is unused.
     *
     * @param reference from {@link meridian.client.References#of}, if it was a text
     */
    public Optional<Transfer> transfer(long reference) {
        return ask(() -> request(new TransferQueryEncoder())
                        .queryId(queryId)
                        .minSequence(floor())
                        .reference(reference))
                .all(new TransferReportDecoder(), Transfer::of)
                .stream()
                .findFirst();
    }

    /** A new timeline may lack the record, and would then not be asked again until it had grown as long as the lost one. */
    private long floor() {
        boolean isNewTimeline = !answeredTimelines.contains(connectedTimeline());
        return isNewTimeline && clock.nanoTime() - calledNanos > SURELY_REFLECTED_NANOS ? 0 : minSequence;
    }

    @Override
    protected void resume() {
        if (query != null) {
            replies = new Replies();
            send(query.get());
        }
    }

    @Override
    protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
        if (query == null) {
            return;
        }
        replies.add(message, offset, length);
        boolean last = templateId == QueryAnsweredDecoder.TEMPLATE_ID || templateId == QueryRefusedDecoder.TEMPLATE_ID;
        if (last && message.getLong(offset + QUERY_ID_OFFSET, LITTLE_ENDIAN) != queryId) {
            moveOn("it has answered another query");
        } else if (templateId == QueryAnsweredDecoder.TEMPLATE_ID) {
            query = null;
        } else if (templateId == QueryRefusedDecoder.TEMPLATE_ID) {
            RefusalReason reason = replies.only(new QueryRefusedDecoder()).reason();
            if (reason == RefusalReason.Behind) {
                moveOn("it is behind the venue, or the venue has stopped"
                        + (minSequence > 0 ? ", or it has not reached sequence number " + minSequence : ""));
            } else {
                refusal = reason;
                query = null;
            }
        }
    }

    private Replies ask(Supplier<MessageEncoderFlyweight> question) {
        if (asking) {
            throw new IllegalStateException("a callback cannot ask while another query is under way");
        }
        asking = true;
        calledNanos = clock.nanoTime();
        queryId++;
        query = question;
        refusal = null;
        try {
            awaitAnswer();
        } finally {
            asking = false;
            if (query != null) {
                query = null;
                moveOn("no answer"); // Any client of the network may have thrown. The answer would come late.
            }
        }
        long wanted = minSequence;
        minSequence = replies.sequence();
        answeredTimelines.add(connectedTimeline());
        if (minSequence < wanted) {
            throw QueryException.forLost(wanted);
        }
        if (refusal != null) {
            throw new QueryException(refusal);
        }
        return replies;
    }

    private void awaitAnswer() {
        if (connected()) {
            resume();
        }
        while (query != null) {
            long nowNanos = clock.nanoTime();
            if (lastFailure.isFinal) {
                throw new QueryException("refused by " + lastFailure.reason);
            }
            if (nowNanos - calledNanos > TIMEOUT_NANOS || isHopeless.getAsBoolean()) {
                throw new QueryException("no front end answered; the last was " + lastFailure.reason);
            }
            doWork(nowNanos);
            network.poll(idleNanos());
        }
    }
}
