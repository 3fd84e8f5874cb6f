package meridian.core;

import static meridian.core.fixture.Exchange.CLEARING;
import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import meridian.core.fixture.Sender;
import meridian.core.view.BalanceView;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The estimate of an account's requirement never shows: exactly what is free can be withdrawn, however marks move. */
class MarginEstimateTest {
    private static final int BOOKS = 4;
    private static final int LONG = 1;
    private static final int SHORT = 2;
    private static final int FIRST_SESSION = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private final Sender send = new Sender(core);

    @ParameterizedTest(name = "from {0}, by {1} to {2} in a million, {3} s apart")
    @CsvSource({
        "1000000, -200, 200, 0", // A quiet market.
        "1000000, 1000, 4000, 0", // Every move is the same way, and they compound.
        "1000000, -4000, -1000, 0",
        "1000000, -300000, 400000, 0", // Jumps beyond any bound.
        "1000000, 0, 0, 1", // Nothing moves but the funding.
        "7, -200000, 200000, 1" // Rounding is everything.
    })
    void exactlyWhatIsFreeCanBeWithdrawn(long price, int leastMovePpm, int mostMovePpm, int seconds) {
        open(price);
        int checked = 0;
        for (int step = 0; step < 3_000; step++) {
            int book = 1 + random.nextInt(BOOKS);
            long movePpm = random.nextInt(leastMovePpm, mostMovePpm + 1);
            long index = core.instrument(book).indexPrice();
            send.advance(seconds * 1_000_000_000L);
            send.index(book, Math.max(3, Math.min(30 * price, index + Math.round(index * movePpm / 1e6))));
            trade(book);
            if (random.nextInt(step < 1_500 ? 5 : 100) == 0) {
                checked += withdrawAll(LONG) + withdrawAll(SHORT);
            }
        }
        assertThat(checked)
                .as("times that margin was what limited a withdrawal")
                .isGreaterThan(200);
    }

    private void open(long price) {
        send.genesis(1);
        send.openSession(CLEARING, SessionKind.Clearing, 0);
        send.listAsset(DOLLARS, 0);
        for (int book = 1; book <= BOOKS; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, price)
                    .maxPrice(100 * price)
                    .maxQuantity(1_000_000)
                    .maxNotional(100_000_000 * price)
                    .fundingIntervalSeconds(1);
            send.request(Sender.OPERATOR);
        }
        for (int account = LONG; account <= SHORT; account++) {
            send.openAccount(account, CLEARING, 100_000);
            send.deposit(account, DOLLARS, 100_000_000 * price);
            send.openSession(FIRST_SESSION + account, SessionKind.Trader, account);
        }
    }

    /** Positions mostly grow, and some orders are left open. */
    private void trade(int book) {
        int buyer = random.nextInt(5) == 0 ? SHORT : LONG;
        long mark = core.instrument(book).markPrice();
        send.order(book, Side.Buy, mark, random.nextInt(1, 100));
        send.request(FIRST_SESSION + buyer);
        send.order(book, Side.Sell, mark, random.nextInt(1, 100));
        send.request(FIRST_SESSION + LONG + SHORT - buyer);
    }

    /** Puts it back afterwards. Returns 1 if margin, and not the cash itself, was the limit. */
    private int withdrawAll(int account) {
        long cash = cash(account);
        long free = core.margin(account).free();
        send.withdraw(account, DOLLARS, free + 1);
        assertThat(cash(account)).isEqualTo(cash);
        send.withdraw(account, DOLLARS, free);
        assertThat(cash(account)).isEqualTo(cash - free);
        send.deposit(account, DOLLARS, free);
        return free < cash ? 1 : 0;
    }

    private long cash(int account) {
        return core.account(account).balances().stream()
                .mapToLong(BalanceView::balance)
                .sum();
    }
}
