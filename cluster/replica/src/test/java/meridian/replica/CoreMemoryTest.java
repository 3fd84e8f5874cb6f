package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

class CoreMemoryTest {
    private static final int OPERATOR = 1;
    private static final int FIRST_TRADER = 2;
    private static final int TRADERS = 3_000;
    private static final int BOOKS = 100;
    private static final long MAX_PRICE = 1_000_000_000_000L;

    private final Core core = new Core(OutputHandler.NOBODY);
    private final UnsafeBuffer input = new UnsafeBuffer(new byte[256]);

    /** Each order has a position, a price level and most of a path through the ladder to itself. */
    @Test
    void twoCoresFullOfTheCostliestOrdersFitTheHeapThatIsAskedFor() {
        openVenue();
        long bytesBefore = core.stateBytes();
        long footprintBefore = core.footprintBytes();

        for (int trader = 0; trader < TRADERS; trader++) {
            for (int book = 1; book <= BOOKS; book++) {
                request(
                        FIRST_TRADER + trader,
                        blank(new NewOrderEncoder())
                                .instrumentId((short) book)
                                .side(Side.Sell)
                                .orderType(OrderType.Limit)
                                .timeInForce(TimeInForce.GoodTillCancel)
                                .price(MAX_PRICE - trader * (MAX_PRICE / TRADERS))
                                .quantity(1));
            }
        }

        assertThat(core.openOrders()).isEqualTo(TRADERS * BOOKS);
        long bytesPerOrder = (core.stateBytes() - bytesBefore) / core.openOrders();
        assertThat(bytesPerOrder).isLessThanOrEqualTo((core.footprintBytes() - footprintBefore) / core.openOrders());
        assertThat(2 * core.stateBytes()).isLessThanOrEqualTo(core.heapNeededBytes());
    }

    private void openVenue() {
        submit(RecordKind.SERVICE, 1, blank(new GenesisEncoder()).rules((short) 1));
        request(OPERATOR, blank(new ListAssetEncoder()).assetId((short) 1).symbol("USD"));
        for (int book = 1; book <= BOOKS; book++) {
            list(book);
        }
        for (int id = FIRST_TRADER; id < FIRST_TRADER + TRADERS; id++) {
            request(OPERATOR, blank(new OpenAccountEncoder()).accountId(id).maxOpenOrders(BOOKS));
            request(
                    OPERATOR,
                    blank(new OpenSessionEncoder())
                            .sessionId(id)
                            .kind(SessionKind.Trader)
                            .accountId(id)
                            .burst(1));
            request(
                    OPERATOR,
                    blank(new DepositEncoder())
                            .accountId(id)
                            .assetId((short) 1)
                            .amount(1_000_000)
                            .reference(id));
        }
    }

    private void list(int book) {
        request(
                OPERATOR,
                blank(new ListInstrumentEncoder())
                        .instrumentId((short) book)
                        .kind(InstrumentKind.Perpetual)
                        .symbol("BOOK-" + book)
                        .quoteAssetId((short) 1)
                        .tickSize(1)
                        .lotSize(1)
                        .maxPrice(MAX_PRICE)
                        .maxQuantity(1)
                        .maxNotional(MAX_PRICE)
                        .referencePrice(100)
                        .bandBps((short) 1_000)
                        .initialMarginBps((short) 1_000)
                        .maintenanceMarginBps((short) 500)
                        .fundingIntervalSeconds(3_600)
                        .indexTimeoutMillis(1)
                        .indexStepBps((short) 250)
                        .tierQuantity(1)
                        .maxOpenInterest(1)
                        .allowFewerFeeds(Flag.Yes)
                        .impactNotional(1));
    }

    private void request(int sessionId, MessageEncoderFlyweight request) {
        submit(RecordKind.REQUEST, sessionId, request);
    }

    private void submit(RecordKind kind, int writerId, MessageEncoderFlyweight message) {
        core.onRecord(
                core.sequence() + 1, 0, kind, writerId, input, 0, Envelope.HEADER_BYTES + message.encodedLength());
    }

    private <E extends MessageEncoderFlyweight> E blank(E encoder) {
        input.setMemory(0, input.capacity(), (byte) 0);
        return Envelope.begin(encoder, new MessageHeaderEncoder(), input, 0);
    }
}
