package meridian.client.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.client.OrderName;
import meridian.protocol.sbe.AccountQueryEncoder;
import meridian.protocol.sbe.ApiKeysQueryEncoder;
import meridian.protocol.sbe.OrderQueryEncoder;
import meridian.protocol.sbe.OrdersQueryEncoder;
import meridian.protocol.sbe.ReferenceQueryEncoder;
import meridian.protocol.sbe.SessionReportDecoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The queries about one account, however they reach the venue. Each call blocks until it has its answer, or throws {@link QueryException}. */
public abstract class AccountQueries {
    AccountQueries() {}

    /** @param fields fills in all but the query's ID and its lowest sequence number */
    abstract <E extends MessageEncoderFlyweight> Replies ask(E encoder, Consumer<E> fields);

    /** @param accountId 0 for the session's own */
    public final AccountStatement account(int accountId) {
        return AccountStatement.of(ask(new AccountQueryEncoder(), query -> query.accountId(accountId)));
    }

    /**
     * An account's open orders: by session, then by instrument, and then oldest first. Up to 511 come in one answer. More take several, and
     * the list then has every order that was open throughout.
     *
     * @param accountId 0 for the session's own
     * @param instrumentId 0 for all
     */
    public final List<OwnOrder> openOrders(int accountId, int instrumentId) {
        OrderPages pages = new OrderPages(accountId, instrumentId);
        while (!pages.isWhole()) {
            pages.next(this);
        }
        return new ArrayList<>(pages.orders());
    }

    final List<OwnOrder> openOrdersAfter(int accountId, int instrumentId, OwnOrder last) {
        return OwnOrder.allOf(ask(new OrdersQueryEncoder(), page -> {
            page.accountId(accountId).instrumentId((short) Math.min(instrumentId, Short.MAX_VALUE));
            if (last != null) {
                page.afterSessionId(last.sessionId())
                        .afterInstrumentId((short) last.instrumentId())
                        .afterOrderId(last.orderId())
                        .afterOrderRef(last.orderRef());
            }
        }));
    }

    /** Finds an open order. By its tag, it also finds one that has ended, for as long as the account has that tag. */
    public final Optional<OwnOrder> order(int accountId, OrderName name) {
        return OwnOrder.allOf(ask(
                        new OrderQueryEncoder(),
                        query -> query.accountId(accountId)
                                .sessionId(name.sessionId())
                                .orderRef(name.orderRef())
                                .tag(name.tag())))
                .stream()
                .findFirst();
    }

    /** An account's API keys, oldest first. Those that are disabled have been revoked. */
    public final List<SessionTerms> apiKeys(int accountId) {
        return askAboutSessions(accountId).all(new SessionReportDecoder(), SessionTerms::of);
    }

    /** The venue's timelines, and in which of them each of an account's orders was placed. */
    public final VenueTimelines timelines(int accountId) {
        return VenueTimelines.of(askAboutSessions(accountId));
    }

    private Replies askAboutSessions(int accountId) {
        return ask(new ApiKeysQueryEncoder(), query -> query.accountId(accountId));
    }

    /** Every query begins with these two fields. */
    static void stamp(MutableDirectBuffer query, int blockOffset, long queryId, long minSequence) {
        new ReferenceQueryEncoder().wrap(query, blockOffset).queryId(queryId).minSequence(minSequence);
    }
}
