package meridian.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.SessionKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any workload that follows docs/bench.md must run, so the rules must take the listings of the most extreme ones. */
class ListingsTest {
    private static final int ACCOUNTS = 20_000;

    private final List<RejectReason> rejections = new ArrayList<>();
    private final UnsafeBuffer input = new UnsafeBuffer(new byte[256]);
    private final Core core = new Core((channel, key, number, message, offset, length) -> {
        if (Envelope.templateId(message, offset) == RejectedDecoder.TEMPLATE_ID) {
            rejections.add(new RejectedDecoder()
                    .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                    .reason());
        }
    });

    @ParameterizedTest
    @CsvSource({
        "1, 1.0, 1, 0",
        "400, 0.8, 200, -15",
        "1023, 0.0, 200, 0",
        "1023, 1.0, 200, 10000",
        "1023, 1.0, 100000, 900",
        "1023, 0.5, 100000, -99"
    })
    void everyBookIsListedAndEveryLeveragedAccountGetsItsPosition(
            int instruments, double perpetualShare, int bookLevels, int priceMovePct) {
        Workload workload =
                WorkloadFile.parse("""
                name = "extreme"
                sessions = %d
                accounts = %1$d
                instruments = %d
                perpetual_share = %s
                book_levels = %d
                [[phase]]
                seconds = 10
                rate = 1000
                price_move_pct = %d.0
                mix = { limit = 1.0 }
                """.formatted(ACCOUNTS, instruments, perpetualShare, bookLevels, priceMovePct));
        Market market = new Market(workload);
        list(workload, market);
        assertThat(rejections).isEmpty();

        OrderFlow flow = new OrderFlow(workload, new Share(0, 1));
        for (int trader = 0; trader < ACCOUNTS; trader++) {
            if (flow.writePosition(new Trader(trader), 1)) {
                admit(market, trader);
                Requests order = flow.request();
                core.onRecord(
                        core.sequence() + 1,
                        0,
                        RecordKind.REQUEST,
                        Market.sessionId(trader),
                        order.buffer(),
                        0,
                        order.length());
            }
        }

        assertThat(rejections).isEmpty();
        for (int accountId = 1; accountId <= ACCOUNTS; accountId++) {
            if (market.isLeveraged(accountId)) {
                assertThat(Math.abs(core.positionSize(accountId, market.leveragedInstrumentId(accountId))))
                        .isEqualTo(Market.LEVERAGED_POSITION_LOTS * Market.LOT);
            }
        }
    }

    private void list(Workload workload, Market market) {
        submit(RecordKind.SERVICE, blank(new GenesisEncoder()).rules((short) 1));
        for (int id = 1; id <= Market.SPOT_QUOTE_ASSET + market.baseAssets(); id++) {
            short decimals = (short) (id <= Market.SPOT_QUOTE_ASSET ? Opening.QUOTE_DECIMALS : Opening.BASE_DECIMALS);
            operate(blank(new ListAssetEncoder())
                    .assetId((short) id)
                    .symbol("A" + id)
                    .decimals(decimals));
        }
        Listings listings = new Listings(workload);
        for (int id = 1; id <= workload.instruments(); id++) {
            ListInstrumentEncoder listing = blank(new ListInstrumentEncoder());
            listings.describe(listing, id);
            operate(listing);
        }
    }

    private void admit(Market market, int trader) {
        int accountId = market.accountId(trader);
        operate(blank(new OpenAccountEncoder()).accountId(accountId).maxOpenOrders(1));
        operate(blank(new OpenSessionEncoder())
                .sessionId(Market.sessionId(trader))
                .kind(SessionKind.Trader)
                .accountId(accountId)
                .burst(1));
        operate(blank(new DepositEncoder())
                .accountId(accountId)
                .assetId((short) Market.MARGIN_ASSET)
                .amount(market.leveragedDeposit(accountId))
                .reference(accountId));
    }

    private void operate(MessageEncoderFlyweight request) {
        submit(RecordKind.REQUEST, request);
    }

    private void submit(RecordKind kind, MessageEncoderFlyweight message) {
        core.onRecord(
                core.sequence() + 1,
                0,
                kind,
                Market.OPERATOR_SESSION,
                input,
                0,
                Envelope.HEADER_BYTES + message.encodedLength());
    }

    private <E extends MessageEncoderFlyweight> E blank(E encoder) {
        input.setMemory(0, input.capacity(), (byte) 0);
        return Envelope.begin(encoder, new MessageHeaderEncoder(), input, 0);
    }
}
