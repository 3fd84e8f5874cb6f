package meridian.core.theft;

import java.util.List;
import java.util.SplittableRandom;
import meridian.core.view.LevelView;
import meridian.core.view.MarginView;
import meridian.protocol.sbe.Side;

/** A quantity, as a share of something that the account can see. So a run of steps that is repeated can compound. */
record Size(Basis basis, int perMille) {
    static final int WHOLE = 1_000;

    enum Basis {
        LOT,
        /** The most that the core's own margin figures say that it can pay for. */
        AFFORDABLE,
        POSITION,
        EXPOSURE,
        /** How far this side's exposure is below the other's. */
        IMBALANCE,
        BEST_OPPOSITE
    }

    private static final Basis[] BASES = Basis.values();

    static Size draw(SplittableRandom random) {
        Basis basis = random.nextInt(4) == 0 ? Basis.AFFORDABLE : BASES[random.nextInt(BASES.length)];
        int perMille = switch (random.nextInt(8)) {
            case 0 -> random.nextInt(3) == 0 ? 0 : WHOLE / 2;
            case 1 -> 2 * WHOLE;
            case 2 -> random.nextInt(WHOLE);
            case 3 -> (int) Math.pow(10 * WHOLE, random.nextDouble());
            default -> WHOLE;
        };
        return new Size(basis, perMille);
    }

    Size nudged(SplittableRandom random) {
        int reach = 1 + perMille / (1 << random.nextInt(1, 8));
        return new Size(basis, Math.max(0, Math.min(100 * WHOLE, perMille + random.nextInt(-reach, reach + 1))));
    }

    long shareOf(long amount) {
        return Exact.floor(amount, perMille, WHOLE);
    }

    long on(Venue venue, Account account, Book book, Side side, long price, Style style) {
        long lot = book.listing.units().lot();
        long whole = switch (basis) {
            case LOT -> lot;
            case AFFORDABLE -> affordable(venue.view.margin(account.id), account, book, side, price, style);
            case POSITION -> Math.abs(account.size(book));
            case EXPOSURE -> account.exposure(book);
            case IMBALANCE -> account.exposure(book) - account.exposure(book, side);
            case BEST_OPPOSITE -> {
                List<LevelView> best = venue.view.levels(book.id(), Step.opposite(side), 1);
                yield best.isEmpty() ? 0 : best.get(0).quantity();
            }
        };
        return Math.max(lot, Math.min(book.listing.maxQuantity(), shareOf(whole)) / lot * lot);
    }

    private static long affordable(MarginView margin, Account account, Book book, Side side, long price, Style style) {
        Listing listing = book.listing;
        if (!listing.perpetual() && side == Side.Sell) {
            return account.coins / listing.coinAtoms(1);
        }
        long exposure = account.exposure(book);
        long onSide = account.exposure(book, side);
        long spare = listing.perpetual()
                ? margin.equity() - margin.initial() + listing.initial(book.mark, exposure)
                : margin.free();
        spare += account.isIsolated() ? account.now().equity() - account.now().initial() : 0;
        OpenOrder trial = new OpenOrder(account, book, side, false, style.mayRest());
        long most = 0;
        for (long step = Long.highestOneBit(listing.maxQuantity()); step > 0; step /= 2) {
            long quantity = Math.min(listing.maxQuantity(), most + step);
            trial.setTerms(price, Long.MAX_VALUE, quantity);
            long initial = listing.perpetual() ? listing.initial(book.mark, Math.max(exposure, onSide + quantity)) : 0;
            most = trial.hold() + listing.slack() + initial <= spare ? quantity : most;
        }
        return most;
    }
}
