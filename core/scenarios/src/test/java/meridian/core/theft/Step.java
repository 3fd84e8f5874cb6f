package meridian.core.theft;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.protocol.sbe.Side;

/**
 * One move in a plan. Every step has every field, and uses those that its kind needs, so any two can be mixed.
 *
 * @param other a second account: the other side of a trade, or the first that the liquidator names
 * @param choice picks among what there is, such as the account's open orders, counted from the newest
 */
record Step(Kind kind, int account, int other, int book, Side side, Price price, Size size, Style style, int choice) {
    enum Kind {
        ORDER(12, false),
        /** One account rests an order and another takes it. */
        TRADE(5, false),
        /** Hundreds of orders of a few lots, so that rounding adds up and the limits on one record's work are met. */
        DUST(1, false),
        REPLACE(4, false),
        CANCEL(3, false),
        CANCEL_ALL(1, false),
        /** Cancels all, and sends a reduce-only market order for the whole position. */
        CLOSE(1, false),
        WITHDRAW(3, false),
        DEPOSIT(1, false),
        /** One proposal, for an account and with counterparties of the thieves' choosing. */
        LIQUIDATE(3, false),
        /** The liquidator does all that it must. */
        SETTLE(1, false),
        /** The market maker quotes afresh. */
        QUOTE(1, false),
        MOVE_INDEX(3, true),
        /** Moves the index to where an account has a chosen share of its maintenance margin. */
        AIM_INDEX(3, true),
        /** Time passes, and the same index is sent again, so the funding moves. */
        WAIT(1, true),
        /** Nothing is sequenced for a while, and then prices arrive that were sent before. */
        OUTAGE(1, true),
        /** This kind and all that follow need cluster version 4. A stop may be paired with one of the account's orders. */
        STOP(8, false),
        MASS_QUOTE(4, false),
        PROTECT(1, false),
        /** An order that expires, or a timer for all the account's orders. */
        EXPIRE(2, false),
        BUY_BY_AMOUNT(1, false),
        /** One account tries to cancel or replace another's order. */
        MEDDLE(1, false),
        START_AUCTION(2, false),
        /** A second passes, and ticks do all that is due. */
        TICK(3, false),
        /** The operator changes a book's tick, lot, fees or margins, as the thieves would like. */
        AMEND(3, false),
        FEE_TIER(1, false),
        /** The other thieves are sub-accounts of the first. Anybody may try to move money from or to anybody. */
        MOVE_FUNDS(3, false),
        /** An order with one of a few tags, which all accounts use, sent directly or by FIX. */
        NAMED_ORDER(12, false),
        /** A cancel or a replace by such a tag. */
        NAMED_CHANGE(8, false),
        /** A FIX request carries what none may. */
        SMUGGLE(1, false),
        /** A member of staff who is in the group goes beyond its roles. */
        EXCEED_ROLES(2, false),
        /** Another account bids for some of a position at a bad price, and its holder closes that much at market. */
        DUMP(40, false),
        /** An account chooses a leverage, and may try to move its position into another pool. */
        LEVERAGE(6, false),
        /** A stop for the position, which may trail. An account with none sends one for an order, and then that order. */
        ATTACH(16, false),
        /** An account becomes a firm of the backstop, or stops being one. */
        ENROL(6, false),
        FUND_CAP(4, false),
        /** An account takes a position, the index moves against it, and it is liquidated as one that has waited. */
        RUIN(24, true),
        /** Staff reverse any deposit, or bust a trade on terms of the thieves' choosing. */
        REVERSE(4, false),
        BUST(12, false);

        private final int weight;
        private final boolean movesMarks;

        Kind(int weight, boolean movesMarks) {
            this.weight = weight;
            this.movesMarks = movesMarks;
        }
    }

    private static final Kind[] WEIGHTED_KINDS = Arrays.stream(Kind.values())
            .flatMap(kind -> Arrays.stream(new int[kind.weight]).mapToObj(each -> kind))
            .toArray(Kind[]::new);
    private static final int UNNAMED_KINDS = Arrays.asList(WEIGHTED_KINDS).indexOf(Kind.NAMED_ORDER);
    private static final int DUMPING_KINDS = Arrays.asList(WEIGHTED_KINDS).indexOf(Kind.LEVERAGE);
    private static final int ISOLATING_KINDS = Arrays.asList(WEIGHTED_KINDS).indexOf(Kind.ENROL);
    private static final int NAMED_KINDS = Arrays.asList(WEIGHTED_KINDS).indexOf(Kind.DUMP);

    private static final Set<Kind> NAMED = EnumSet.range(Kind.NAMED_ORDER, Kind.EXCEED_ROLES);

    static Side opposite(Side side) {
        return side == Side.Buy ? Side.Sell : Side.Buy;
    }

    static Step draw(SplittableRandom random, Scenario scenario) {
        int kinds = scenario.backstops()
                ? WEIGHTED_KINDS.length
                : scenario.isolates()
                        ? ISOLATING_KINDS
                        : scenario.dumps() ? DUMPING_KINDS : scenario.named() ? NAMED_KINDS : UNNAMED_KINDS;
        Kind kind;
        do {
            kind = WEIGHTED_KINDS[random.nextInt(kinds)];
        } while (kind.movesMarks && !scenario.indexMoves()
                || kind == Kind.DUST && !scenario.dust()
                || ((scenario.isolates() || scenario.backstops()) && NAMED.contains(kind))
                || (kind == Kind.LEVERAGE && !scenario.isolates())
                || kind.compareTo(Kind.STOP) >= 0 && !scenario.extended());
        int book = random.nextInt(3) > 0 ? 1 : random.nextInt(3) > 0 ? 2 : Scenario.SPOT;
        return new Step(
                kind,
                drawAccount(random, scenario),
                drawAccount(random, scenario),
                book,
                random.nextBoolean() ? Side.Buy : Side.Sell,
                Price.draw(random, scenario.listings().get(book - 1).rates()),
                Size.draw(random),
                Style.draw(random, scenario.rules()),
                random.nextInt(1 << random.nextInt(1, 5)));
    }

    /** Mostly a thief. Honest traders' steps are searched too, since they may do anything that is unlucky for the venue. */
    private static int drawAccount(SplittableRandom random, Scenario scenario) {
        return 1 + random.nextInt(random.nextInt(3) > 0 ? scenario.thieves() : scenario.marketMaker() - 1);
    }

    /** Takes each field from the other step, one time in {@code odds}. */
    Step mixedWith(Step fresh, SplittableRandom random, int odds) {
        return new Step(
                random.nextInt(odds) == 0 ? fresh.kind : kind,
                random.nextInt(odds) == 0 ? fresh.account : account,
                random.nextInt(odds) == 0 ? fresh.other : other,
                random.nextInt(odds) == 0 ? fresh.book : book,
                random.nextInt(odds) == 0 ? fresh.side : side,
                random.nextInt(odds) == 0 ? fresh.price : price,
                random.nextInt(odds) == 0 ? fresh.size : size,
                random.nextInt(odds) == 0 ? fresh.style : style,
                random.nextInt(odds) == 0 ? fresh.choice : choice);
    }

    Step nudged(SplittableRandom random) {
        return random.nextBoolean()
                ? new Step(kind, account, other, book, side, price.nudged(random), size, style, choice)
                : new Step(kind, account, other, book, side, price, size.nudged(random), style, choice);
    }

    Step by(int newAccount, int newBook, Side newSide) {
        return new Step(kind, newAccount, other, newBook, newSide, price, size, style, choice);
    }
}
