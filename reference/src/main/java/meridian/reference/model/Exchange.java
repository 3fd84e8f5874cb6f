package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * The exchange of docs/rules.md, written from that page alone and as plainly as possible. It shares only the wire schema
 * with the core, so where the two give the same bytes, both are very likely right.
 */
public final class Exchange implements RecordHandler {
    private static final Set<SessionKind> TRADERS = EnumSet.of(SessionKind.Trader);
    private static final Set<SessionKind> OPERATORS = EnumSet.of(SessionKind.Operator);
    private static final Set<SessionKind> PRICE_SOURCES = EnumSet.of(SessionKind.Operator, SessionKind.PriceFeed);

    final Venue venue = new Venue();

    private final Payload payload = new Payload();
    private final Int2ObjectHashMap<Request<?>> requestsByTemplate = new Int2ObjectHashMap<>();
    private final Outputs outputs;
    private final Membership membership;
    private final Governance governance;
    private final Liquidation liquidation;
    private final Delisting delisting;

    private record Request<T extends MessageDecoderFlyweight>(
            T decoder, Set<SessionKind> senders, BiConsumer<Session, T> action) {}

    public Exchange(OutputHandler handler) {
        outputs = new Outputs(venue, handler);
        Matching matching = new Matching(venue, outputs);
        membership = new Membership(venue, outputs, matching);
        governance = new Governance(venue, outputs, matching);
        liquidation = new Liquidation(venue, outputs, matching);
        delisting = new Delisting(venue, matching);
        Trading trading = new Trading(venue, outputs, matching);
        Markets markets = new Markets(venue, outputs, delisting);

        request(new NewOrderDecoder(), TRADERS, trading::newOrder);
        request(new CancelOrderDecoder(), TRADERS, trading::cancel);
        request(new ReplaceOrderDecoder(), TRADERS, trading::replace);
        request(new MassCancelDecoder(), TRADERS, trading::massCancel);
        request(new ListAssetDecoder(), OPERATORS, thenDone(markets::listAsset));
        request(new ListInstrumentDecoder(), OPERATORS, thenDone(markets::listInstrument));
        request(new OpenAccountDecoder(), OPERATORS, thenDone(membership::openAccount));
        request(new OpenSessionDecoder(), OPERATORS, thenDone(membership::openSession));
        request(new ChangeCredentialDecoder(), OPERATORS, thenDone(membership::changeCredential));
        request(new DepositDecoder(), OPERATORS, thenDone(membership::deposit));
        request(new WithdrawDecoder(), OPERATORS, thenDone(membership::withdraw));
        request(new FundInsuranceDecoder(), OPERATORS, thenDone(membership::fundInsurance));
        request(new SetInstrumentStatusDecoder(), OPERATORS, thenDone(markets::setStatus));
        request(new BlockAccountDecoder(), OPERATORS, thenDone(membership::block));
        request(new ActivateDecoder(), OPERATORS, thenDone(governance::activate));
        request(new SetWitnessDecoder(), OPERATORS, thenDone(governance::setWitness));
        request(new IndexPriceDecoder(), PRICE_SOURCES, thenDone(markets::indexPrice));
    }

    @Override
    public void onRecord(
            long sequence, long timeNanos, RecordKind kind, int writerId, DirectBuffer buffer, int offset, int length) {
        venue.sequence = sequence;
        venue.nowNanos = timeNanos;
        payload.wrap(buffer, offset, length);
        Session session = venue.sessions.get(writerId);
        try {
            if (kind == RecordKind.TICK) {
                delisting.onTick();
            } else if (kind == RecordKind.SERVICE) {
                onService(writerId);
            } else if (session != null) {
                onSessionRecord(kind, session);
            }
        } catch (Rejection rejection) {
            // Any other record that fails a check is ignored: there is nobody to tell.
            if (kind == RecordKind.REQUEST) {
                outputs.rejected(session, rejection);
            }
        }
    }

    /** Something to show records to shortly before they are applied, which then takes less time. */
    public ReadAhead readAhead() {
        return new ReadAhead(venue);
    }

    /** One side of a book in priority; empty if the instrument is not listed. */
    public List<RestingOrder> book(int instrumentId, Side side) {
        List<RestingOrder> orders = new ArrayList<>();
        if (venue.instruments.containsKey(instrumentId)) {
            venue.instrument(instrumentId)
                    .side(side)
                    .walk(Integer.MAX_VALUE, order -> orders.add(new RestingOrder(order.id, order.price, order.shown)));
        }
        return orders;
    }

    /** By asset ID, deposits less withdrawals less all the money that can be found. Empty if money is conserved. */
    public Map<Integer, Long> missingMoney() {
        Map<Integer, Long> missing = new TreeMap<>();
        venue.assets.values().forEach(asset -> missing.put(asset.id, asset.supply - asset.fees));
        missing.merge(Numbers.MARGIN_ASSET, -venue.insuranceFund, Long::sum);
        for (Account account : venue.accounts.values()) {
            account.fundsByAsset.forEach((assetId, funds) -> missing.merge(assetId, -funds.balance, Long::sum));
            missing.merge(Numbers.MARGIN_ASSET, -account.unrealised(), Long::sum);
        }
        missing.values().removeIf(amount -> amount == 0);
        return missing;
    }

    private void onSessionRecord(RecordKind kind, Session session) {
        if (kind == RecordKind.REQUEST) {
            session.requests++;
            perform(session, Venue.found(requestsByTemplate.get(payload.template()), RejectReason.UnknownRequest));
        } else if (kind == RecordKind.LOGOUT) {
            membership.logOut(session);
        } else if (payload.template() == LoginDecoder.TEMPLATE_ID) {
            membership.logIn(session, payload.read(new LoginDecoder()));
        }
    }

    private <T extends MessageDecoderFlyweight> void perform(Session session, Request<T> request) {
        T fields = payload.read(request.decoder);
        require(request.senders.contains(session.kind), RejectReason.NotPermitted);
        require(payload.isZeroBeyond(fields.sbeBlockLength()), RejectReason.FeatureNotActive);
        request.action.accept(session, fields);
    }

    private void onService(int nodeId) {
        if (!Numbers.between(nodeId, 1, Numbers.MAX_SMALL_ID)) {
            return;
        }
        switch (payload.template()) {
            case GenesisDecoder.TEMPLATE_ID -> governance.genesis(payload.read(new GenesisDecoder()));
            case NodeAliveDecoder.TEMPLATE_ID -> governance.nodeAlive(nodeId, payload.read(new NodeAliveDecoder()));
            case LiquidateDecoder.TEMPLATE_ID -> liquidation.onProposal(payload.read(new LiquidateDecoder()));
            case ReserveClearingNumberDecoder.TEMPLATE_ID ->
                reserveNumber(payload.read(new ReserveClearingNumberDecoder()));
            default -> {
                // Fences, snapshot markers and actions on nodes change no output.
            }
        }
    }

    private void reserveNumber(ReserveClearingNumberDecoder reservation) {
        if (venue.isClearingSession(reservation.sessionId())) {
            outputs.clearingNumberReserved(reservation.sessionId(), reservation.token());
        }
    }

    private <T extends MessageDecoderFlyweight> void request(
            T decoder, Set<SessionKind> senders, BiConsumer<Session, T> action) {
        requestsByTemplate.put(decoder.sbeTemplateId(), new Request<>(decoder, senders, action));
    }

    private <T> BiConsumer<Session, T> thenDone(Consumer<T> action) {
        return (session, fields) -> {
            action.accept(fields);
            outputs.done(session);
        };
    }
}
