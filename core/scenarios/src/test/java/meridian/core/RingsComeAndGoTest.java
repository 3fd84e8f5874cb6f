package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import meridian.core.fixture.Sender;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** A large account gains rings when it searches often or grows very large, and loses them again. No output may show which it has. */
class RingsComeAndGoTest {
    private static final int BOOKS = 8;
    private static final int EMPTY_BOOK = BOOKS + 1;
    private static final List<Integer> SESSIONS = List.of(2, 3);

    private record Placed(int session, int book, long orderRef) {}

    private final List<Long> cancelled = new ArrayList<>();
    private final Core core = new Core((channel, key, number, message, offset, length) -> {
        if (Envelope.templateId(message, offset) == OrderCancelledDecoder.TEMPLATE_ID) {
            cancelled.add(new OrderCancelledDecoder()
                    .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                    .orderRef());
        }
    });
    private final Sender send = new Sender(core);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Placed> open = new ArrayList<>();

    @Test
    void aMassCancelTakesTheSameOrdersInTheSameOrderEitherWay() {
        openTheVenue();
        for (int round = 0; round < 40; round++) {
            place(round == 20 ? 40_000 : random.nextInt(6_000));
            for (int searches = round % 3 * 100; searches > 0; searches--) {
                send.massCancel(anySession(), EMPTY_BOOK);
            }
            cancel(anySession(), 1 + random.nextInt(BOOKS));
            place(random.nextInt(3));
            cancel(anySession(), 0);
            core.verify();
        }
    }

    private void openTheVenue() {
        send.genesis(2);
        send.listAsset(1, 0);
        send.listAsset(2, 0);
        for (int book = 1; book <= EMPTY_BOOK; book++) {
            send.listing(book, InstrumentKind.Spot, 2, 100);
            send.request(Sender.OPERATOR);
        }
        send.openAccount(1, 0, 1_000_000);
        send.deposit(1, 1, 1_000_000_000);
        SESSIONS.forEach(session -> send.openSession(session, SessionKind.Trader, 1));
    }

    private void place(int orders) {
        for (int placed = 0; placed < orders; placed++) {
            int session = anySession();
            Placed order = new Placed(
                    session, 1 + random.nextInt(BOOKS), core.session(session).nextClientOrderId());
            send.order(order.book(), Side.Buy, 1L + random.nextInt(100), 1);
            send.request(session);
            open.add(order);
        }
    }

    private void cancel(int session, int book) {
        List<Long> expected = open.stream()
                .filter(order -> isOf(order, session, book))
                .sorted(Comparator.comparingInt(Placed::book))
                .map(Placed::orderRef)
                .toList();
        open.removeIf(order -> isOf(order, session, book));
        cancelled.clear();

        send.massCancel(session, book);
        for (int ticks = 0; ticks < 3; ticks++) {
            send.advance(100_000_000);
            send.tick();
        }

        assertThat(cancelled).isEqualTo(expected);
        assertThat(core.openOrders()).isEqualTo(open.size());
    }

    private static boolean isOf(Placed order, int session, int book) {
        return order.session() == session && (book == 0 || order.book() == book);
    }

    private int anySession() {
        return SESSIONS.get(random.nextInt(SESSIONS.size()));
    }
}
