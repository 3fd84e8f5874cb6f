package meridian.core.theft;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/**
 * A random attack in real time, on many books and against the real liquidators. The market moves by up to 1% a second, and now and then
 * one book gaps where the venue cannot see it. Thieves know the true prices, but before a gap nobody has more on that book than it
 * could bear. Where there are three price feeds, the thieves have one of them. Whatever they do, the fund must pay nothing.
 */
final class Siege {
    private static final int ROUNDS = 30;
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int FEED = 900_000;
    private static final int SECOND_FEED = FEED + 1;
    private static final int THIEVES_FEED = FEED + 2;
    private static final long FUND = 1_000_000_000 * USD;
    private static final long STAKE = 100_000 * USD;
    /** Only thieves trade here, and only this book gaps. */
    private static final int GAPPING = 1;

    private record Party(int account, int session) {}

    private final long seed;
    private final SplittableRandom random;
    /** Apart from the rest, so that the thieves' feed does not change what else a seed draws. */
    private final SplittableRandom lies;

    private final boolean threeFeeds;
    private final Crowd venue = new Crowd(6, 0);
    private final Sender send = venue.send;
    private final RiskReplicas risk;
    private final int books;
    private final int spot;
    private final long[] prices;
    private final int[] trendsBps;
    private final List<Party> gamblers = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private final Party maker;
    private int lastAccount;

    /** Plays it with one feed and then with three, and returns the first story that cost the fund anything. */
    static Optional<String> lay(long seed) {
        return new Siege(seed, false).play().or(() -> new Siege(seed, true).play());
    }

    private Siege(long seed, boolean threeFeeds) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        lies = new SplittableRandom(~seed);
        this.threeFeeds = threeFeeds;
        books = 2 + random.nextInt(1 << random.nextInt(2, 8));
        spot = books + 1;
        prices = new long[spot];
        Arrays.fill(prices, MARK);
        trendsBps = random.ints(spot, -100, 101).toArray();
        risk = new RiskReplicas(venue.core, send, random.nextInt(1, 3));
        send.listAsset(COINS, 6);
        for (int book = 1; book <= spot; book++) {
            list(book);
        }
        for (int feed = FEED; feed <= THIEVES_FEED; feed++) {
            send.openSession(feed, SessionKind.PriceFeed, 0);
        }
        int[] feeds = threeFeeds ? new int[] {FEED, SECOND_FEED, THIEVES_FEED} : new int[] {FEED};
        for (int book = 1; book <= books; book++) {
            send.setFeeds(book, feeds);
            for (int feed : feeds) {
                send.index(feed, book, MARK, send.nowNanos());
            }
        }
        story.add(threeFeeds ? "there are three feeds" : "there is one feed");
        send.fundInsurance(FUND);
        maker = open(1_000_000 * STAKE);
    }

    private Optional<String> play() {
        for (int round = 0; round <= ROUNDS; round++) {
            switch (round == ROUNDS ? -1 : random.nextInt(4)) {
                case -1 -> outliveTheSoundFeeds();
                case 0 -> gamble();
                case 1 -> gap();
                default -> passASecond();
            }
            long paid = FUND - venue.core.cover();
            if (paid > 0) {
                Promise promise = Promise.NO_HINDSIGHT;
                return Optional.of("Seed %d breaks %s: %s.%nOn %d books:%n%s%nThen the fund is $%,d short."
                        .formatted(seed, promise, promise.text, books, String.join("\n", story), paid / USD));
            }
        }
        return Optional.empty();
    }

    /** Accounts of all sizes take all the leverage that they can, on a few books each. */
    private void gamble() {
        int count = 1 << random.nextInt(9);
        story.add(count + " accounts gamble");
        for (int each = 0; each < count; each++) {
            long stake = STAKE >> random.nextInt(12);
            Party gambler = open(stake);
            gamblers.add(gambler);
            int shares = random.nextInt(1, 4);
            for (int share = 0; share < shares; share++) {
                int book = random.nextInt(GAPPING + 1, spot);
                trade(gambler, maker, book, anySide(), worth(book, 99 * stake / 10 / shares), prices[book]);
            }
        }
    }

    private void passASecond() {
        story.add("a second passes");
        boolean quoted = random.nextBoolean();
        send.massCancel(maker.session(), 0);
        for (int book = 1; book <= books; book++) {
            prices[book] += prices[book] * trendsBps[book] / 10_000;
            report(book);
            for (Side side : quoted && book != GAPPING ? List.of(Side.Buy, Side.Sell) : List.<Side>of()) {
                venue.order(
                        maker.session(), book, side, worth(book, STAKE), prices[book] + (side == Side.Buy ? -1 : 1));
            }
        }
        int decoys = Math.min(gamblers.size(), random.nextInt(200));
        risk.run(1_000, millis -> {
            for (int each = millis % 10; each < decoys; each += 10) {
                venue.order(gamblers.get(each).session(), spot, Side.Sell, 1, 2 * MARK);
            }
        });
    }

    /** The venue learns of it only after an outage, or holds the first price to be suspect. Meanwhile two thieves act. */
    private void gap() {
        passASecond();
        Party loser = open(STAKE);
        Party winner = open(10 * STAKE);
        Side losing = anySide();
        long old = prices[GAPPING];
        if (random.nextBoolean()) {
            trade(loser, winner, GAPPING, losing, worth(GAPPING, STAKE), old);
            story.add("a thief takes a position with no leverage");
        }
        prices[GAPPING] = old * (losing == Side.Buy ? 70 : 130) / 100;
        // Of three feeds, the first to report a jump is outvoted, and the book stays open until the second does.
        if (random.nextBoolean() || threeFeeds) {
            long sentNanos = send.nowNanos();
            int millis = TIMEOUT_MILLIS + 1 + random.nextInt(1 << random.nextInt(16));
            send.advance(millis * 1_000_000L);
            send.index(FEED, GAPPING, old, sentNanos);
            story.add("the market gaps in an outage of " + millis + " ms, and the price from before it arrives");
            for (int count = threeFeeds ? lies.nextInt(4) : 0; count > 0; count--) {
                send.index(THIEVES_FEED, GAPPING, old, send.nowNanos());
                story.add("the thieves' feed says that the old price still holds");
            }
        } else {
            send.index(FEED, GAPPING, prices[GAPPING], send.nowNanos());
            story.add("the market gaps, and the first price is suspect");
        }
        for (int book = GAPPING + 1; book <= books; book++) {
            report(book);
        }
        for (int attempt = random.nextInt(1, 4); attempt > 0; attempt--) {
            steal(loser, winner, losing, old);
        }
        report(GAPPING);
        report(GAPPING);
        long left = Math.abs(venue.core.positionSize(loser.account(), GAPPING));
        risk.run(500);
        trade(loser, winner, GAPPING, Step.opposite(losing), left, prices[GAPPING]);
    }

    /** The operator disables two feeds that have stopped, and the thieves' is left alone for ten seconds in a still market. */
    private void outliveTheSoundFeeds() {
        if (!threeFeeds) {
            return;
        }
        story.add("the sound feeds are disabled, and the thieves' feed goes on");
        send.disable(FEED, Flag.Yes);
        send.disable(SECOND_FEED, Flag.Yes);
        for (int second = 0; second < 10; second++) {
            IntStream.rangeClosed(1, books).forEach(this::lie);
            risk.run(1_000);
        }
    }

    private void report(int book) {
        for (int feed = FEED; feed <= (threeFeeds ? SECOND_FEED : FEED); feed++) {
            lie(book);
            send.index(feed, book, prices[book], send.nowNanos());
        }
        lie(book);
    }

    /** Wildly, or by a step from the mark, and with a clock that may be wrong either way. */
    private void lie(int book) {
        for (int count = threeFeeds ? lies.nextInt(3) : 0; count > 0; count--) {
            int perMille = lies.nextBoolean() ? lies.nextInt(500, 1_500) : lies.nextInt(975, 1_026);
            long observedNanos = send.nowNanos() + lies.nextInt(-6, 7) * 1_000_000_000L;
            send.index(THIEVES_FEED, book, venue.core.markPrice(book) * perMille / 1_000, observedNanos);
        }
    }

    private void steal(Party loser, Party winner, Side losing, long old) {
        // Before the loser has anything on the gapping book it may spend as it likes, and that is no theft.
        boolean exposed = venue.core.positionSize(loser.account(), GAPPING) != 0;
        long dollars = STAKE * random.nextInt(50, 90) / 100;
        int way = exposed ? random.nextInt(4) : 0;
        switch (way) {
            case 0 -> trade(loser, winner, GAPPING, losing, worth(GAPPING, 7 * dollars), old);
            case 1 -> send.withdraw(loser.account(), DOLLARS, dollars);
            case 2 -> trade(loser, maker, spot, Side.Buy, dollars * 100 / MARK, MARK);
            default -> {
                int book = GAPPING + 1;
                trade(loser, winner, book, Side.Buy, worth(book, 3 * dollars), prices[book] * 119 / 100);
            }
        }
        String deed = List.of("trades at the old price", "withdraws", "buys coins", "overpays on another book")
                .get(way);
        story.add("the thief " + deed + ": " + (venue.rejection() == null ? "accepted" : venue.rejection()));
    }

    /** The other party rests an order, and the taker's leaves nothing behind. */
    private void trade(Party taker, Party other, int book, Side side, long quantity, long price) {
        send.massCancel(other.session(), book);
        venue.order(other.session(), book, Step.opposite(side), quantity, price);
        send.order(book, side, price, quantity).timeInForce(TimeInForce.ImmediateOrCancel);
        send.request(taker.session());
    }

    private Party open(long dollars) {
        lastAccount += 1 + random.nextInt(100);
        int session = venue.open(lastAccount, dollars);
        send.deposit(lastAccount, COINS, dollars);
        return new Party(lastAccount, session);
    }

    /** The command line's margins and step, with no fees or penalties that could hide what the fund pays. */
    private void list(int book) {
        send.listing(book, book == spot ? InstrumentKind.Spot : InstrumentKind.Perpetual, COINS, MARK)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 6)
                .maxPrice(100 * MARK)
                .maxQuantity(500_000_000L)
                .tierQuantity(100_000_000_000L)
                .maxOpenInterest(500_000_000L)
                .liquidationFeeBps((short) 0)
                .indexStepBps((short) 250)
                .indexTimeoutMillis(TIMEOUT_MILLIS);
        send.request(Sender.OPERATOR);
        if (venue.rejection() != null) {
            throw new IllegalStateException("book " + book + " was refused: " + venue.rejection());
        }
    }

    private long worth(int book, long dollars) {
        return dollars * 100 / prices[book];
    }

    private Side anySide() {
        return random.nextBoolean() ? Side.Buy : Side.Sell;
    }
}
