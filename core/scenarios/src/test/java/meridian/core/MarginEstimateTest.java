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
    private static final int BOOKS = 2;
    private static final int FIRST_SESSION = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private final Sender send = new Sender(core);

    @ParameterizedTest(name = "from {0}, by {1} to {2} in a million, {3} s apart")
    @CsvSource({
        "1000000, -200, 200, 0", // A quiet market.
        "1000000, 3000, 3500, 0", // Every move is the same way, and they compound.
        "1000000, -4000, -1000, 0",
        "1000000, -300000, 400000, 0", // Jumps beyond any bound.
        "1000000, 0, 0, 1", // Nothing moves but the funding.
        "7, -200000, 200000, 1" // Rounding is everything.
    })
    void exactlyWhatIsFreeCanBeWithdrawn(long price, int leastMovePpm, int mostMovePpm, int seconds) {
        openMarket(price);
        int checked = 0;
        // Accounts are new, so that what they do after their last exact figure is most of what they hold.
        for (int buyer = 1; buyer < 600; buyer += 2) {
            openAccount(buyer, price);
            openAccount(buyer + 1, price);
            boolean matched = random.nextBoolean();
            for (int orders = random.nextInt(1, 6); orders > 0; orders--) {
                order(buyer, matched);
            }
            for (int marks = 1 << random.nextInt(9); marks > 0; marks--) {
                send.advance(seconds * 1_000_000_000L);
                moveIndex(price, random.nextInt(leastMovePpm, mostMovePpm + 1));
            }
            checked += withdrawAll(buyer) + withdrawAll(buyer + 1);
            send.massCancel(FIRST_SESSION + buyer, 0);
            for (int book = 1; book <= BOOKS; book++) {
                send.index(book, price);
                send.index(book, price);
            }
        }
        assertThat(checked)
                .as("times that margin was what limited a withdrawal")
                .isGreaterThan(200);
    }

    private void openMarket(long price) {
        send.genesis(1);
        send.openSession(CLEARING, SessionKind.Clearing, 0);
        send.listAsset(DOLLARS, 6);
        for (int book = 1; book <= BOOKS; book++) {
            // The second book is fractional.
            send.listing(book, InstrumentKind.Perpetual, 0, price)
                    .quantityDecimals((short) (5 + book))
                    .tierQuantity(1_500)
                    .maxPrice(100 * price)
                    .takerFeeBps((short) 5)
                    .maxQuantity(1_000_000)
                    .maxNotional(100_000_000 * price)
                    .fundingIntervalSeconds(1);
            send.request(Sender.OPERATOR);
        }
    }

    private void openAccount(int account, long price) {
        send.openAccount(account, CLEARING, 100);
        send.deposit(account, DOLLARS, 100_000_000 * price);
        send.openSession(FIRST_SESSION + account, SessionKind.Trader, account);
    }

    /** If it is to be matched, the next account sells. */
    private void order(int buyer, boolean matched) {
        int book = 1 + random.nextInt(BOOKS);
        long mark = core.instrument(book).markPrice();
        long quantity = random.nextInt(1, 2_000);
        send.order(book, Side.Buy, mark, quantity);
        send.request(FIRST_SESSION + buyer);
        if (matched) {
            send.order(book, Side.Sell, mark, quantity);
            send.request(FIRST_SESSION + buyer + 1);
        }
    }

    private void moveIndex(long price, int movePpm) {
        int book = 1 + random.nextInt(BOOKS);
        long index = core.instrument(book).indexPrice();
        send.index(book, Math.max(3, Math.min(30 * price, index + Math.round(index * (movePpm / 1e6)))));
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
