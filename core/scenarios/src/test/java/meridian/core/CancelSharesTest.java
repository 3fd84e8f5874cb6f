package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** Several accounts cancel more orders than one record takes. The reference model must agree on each record. */
class CancelSharesTest {
    private static final int BOOK = 1;
    private static final long PRICE = 10_000;
    private static final int HOG = 2;
    private static final int MAKER = 3;
    private static final int LAST_ACCOUNT = 5;

    /** Each account has a session with its own ID, and another with this much more. */
    private static final int SECOND = 10;

    private final Map<List<Object>, ByteBuffer> fromCore = new HashMap<>();
    private final Map<List<Object>, ByteBuffer> fromModel = new HashMap<>();
    private final Core core = new Core(collectInto(fromCore));
    private final meridian.reference.model.Exchange model =
            new meridian.reference.model.Exchange(collectInto(fromModel));
    private final Sender send = new Sender((sequence, time, kind, writer, payload, offset, length) -> {
        core.onRecord(sequence, time, kind, writer, payload, offset, length);
        model.onRecord(sequence, time, kind, writer, payload, offset, length);
        assertThat(fromCore.equals(fromModel)).as("record %d", sequence).isTrue();
        fromCore.clear();
        fromModel.clear();
    });

    CancelSharesTest() {
        send.genesis(Core.newestRules());
        send.listAsset(DOLLARS, 0);
        send.listAsset(COINS, 0);
        send.listing(BOOK, InstrumentKind.Spot, COINS, PRICE);
        send.request(Sender.OPERATOR);
        for (int account = HOG; account <= LAST_ACCOUNT; account++) {
            send.openAccount(account, 0, 1_000_000);
            send.openSession(account, SessionKind.Trader, account);
            send.openSession(SECOND + account, SessionKind.Trader, account);
            send.deposit(account, COINS, 1_000_000);
        }
    }

    @Test
    void aCancelDoesNotWaitForAnotherAccounts() {
        pileUp(HOG, 40_000);
        pileUp(SECOND + HOG, 10_000);
        pileUp(MAKER, 15_000);
        cancelAll(HOG);
        cancelAll(SECOND + HOG);
        cancelAll(MAKER);

        send.tick();

        assertThat(core.account(MAKER).openOrders()).isZero();
        assertThat(core.account(HOG).openOrders()).isEqualTo(50_000 - 10_001 - 5_000);
        IntStream.range(0, 4).forEach(each -> send.tick());
        assertThat(core.account(HOG).openOrders()).isZero();
        Exchange.checkInvariants(core);
    }

    @Test
    void theModelAgreesWhicheverJobsEndFirst() {
        Random random = new Random(1);
        for (int step = 0; step < 30; step++) {
            int session = random.nextInt(HOG, LAST_ACCOUNT + 1) + SECOND * random.nextInt(2);
            pileUp(session, random.nextBoolean() ? random.nextInt(9_000, 17_000) : random.nextInt(2_000));
            cancelAll(session);
            if (random.nextInt(5) == 0) {
                send.tick();
                core.verify();
            }
        }
        IntStream.range(0, 40).forEach(each -> send.tick());
        for (int account = HOG; account <= LAST_ACCOUNT; account++) {
            cancelAll(account);
            cancelAll(SECOND + account);
        }
        IntStream.range(0, 40).forEach(each -> send.tick());
        assertThat(IntStream.rangeClosed(HOG, LAST_ACCOUNT))
                .allMatch(account -> core.account(account).openOrders() == 0);
        Exchange.checkInvariants(core);
    }

    private void pileUp(int session, int orders) {
        for (int order = 0; order < orders; order++) {
            send.order(BOOK, Side.Sell, PRICE, 1);
            send.request(session);
        }
    }

    private void cancelAll(int session) {
        send.massCancel(session, 0);
    }

    private static OutputHandler collectInto(Map<List<Object>, ByteBuffer> outputs) {
        return (channel, key, number, message, offset, length) -> {
            byte[] bytes = new byte[length];
            message.getBytes(offset, bytes);
            outputs.put(List.of(channel, key, number), ByteBuffer.wrap(bytes));
        };
    }
}
