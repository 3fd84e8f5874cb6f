package meridian.simulation;

import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.Credential;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.simulator.Scheduler;
import org.agrona.DirectBuffer;

/** What the operator says to open the venue. */
record Listings(Scheduler scheduler, Consumer<DirectBuffer> operator) {
    static final int BOOKS = 2;
    static final int FAIR_PRICE = 100;
    static final int OPERATOR = 1;
    static final int CLEARING = 20;

    private static final short CASH = 1;
    private static final short GOLD = 2;
    private static final byte[] CREDENTIAL = HexFormat.of().parseHex(Messages.CREDENTIAL);

    void openVenue(int traderCount) {
        operator.accept(
                Messages.of(new ListAssetEncoder(), asset -> asset.assetId(CASH).symbol("USD")));
        operator.accept(
                Messages.of(new ListAssetEncoder(), asset -> asset.assetId(GOLD).symbol("GOLD")));
        IntStream.rangeClosed(1, BOOKS).forEach(this::list);
        operator.accept(Messages.of(
                new OpenSessionEncoder(),
                session -> session.sessionId(CLEARING)
                        .kind(SessionKind.Clearing)
                        .burst(1)
                        .putCredential(CREDENTIAL, 0, Credential.LENGTH)));
        IntStream.rangeClosed(1, traderCount).forEach(number -> admit(OPERATOR + number));
    }

    void list(int instrumentId) {
        operator.accept(Messages.of(
                new ListInstrumentEncoder(),
                listing -> listing.instrumentId((short) instrumentId)
                        .kind(InstrumentKind.Spot)
                        .symbol("GOLD" + instrumentId)
                        .baseAssetId(GOLD)
                        .quoteAssetId(CASH)
                        .tickSize(1)
                        .lotSize(1)
                        .maxPrice(1_000)
                        .maxQuantity(1_000)
                        .maxNotional(1_000_000)
                        .referencePrice(FAIR_PRICE)
                        .bandBps((short) 1_000)
                        .indexStepBps((short) 1_000)
                        .takerFeeBps((short) 20)));
    }

    /** A trader's account has the number of its session. */
    void admit(int id) {
        operator.accept(Messages.of(
                new OpenAccountEncoder(),
                account -> account.accountId(id)
                        .clearingSessionId(CLEARING)
                        .maxOpenOrders(100)
                        .maxIcebergs(100)));
        for (short asset : new short[] {CASH, GOLD}) {
            operator.accept(Messages.of(
                    new DepositEncoder(),
                    deposit -> deposit.accountId(id)
                            .assetId(asset)
                            .amount(1_000_000)
                            .reference(10L * id + asset)));
        }
        operator.accept(Messages.of(
                new OpenSessionEncoder(),
                session -> session.sessionId(id)
                        .kind(SessionKind.Trader)
                        .accountId(id)
                        .cancelOnDisconnect(scheduler.oneIn(2) ? Flag.Yes : Flag.No)
                        .ordersPerSecond(scheduler.oneIn(4) ? 20 : 0)
                        .burst(10)
                        .putCredential(CREDENTIAL, 0, Credential.LENGTH)));
    }
}
