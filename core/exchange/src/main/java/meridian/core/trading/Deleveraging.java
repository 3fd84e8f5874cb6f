package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.DeleveragingLines;
import meridian.core.state.Holders;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.Prefetch;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Closes a position that the book will not take against those who hold the other side. */
final class Deleveraging {
    /** In one record. Their orders that it cancels count too. */
    private static final int MOST_FROM_LINE = 1_000;

    private final Venue venue;
    private final Prefetch prefetch;
    private final Holders holders;
    private final Instruments instruments;
    private final DeleveragingLines lines;
    private final Margin margin;
    private final MarginChoices choices;
    private final Settlement settlement;
    private final Cancels cancels;
    private final Feed feed;

    private final Account counterparty;
    private final Position position;
    private int turnsLeft;

    Deleveraging(State state, Margin margin, Settlement settlement, Cancels cancels, Feed feed) {
        this.venue = state.venue;
        this.prefetch = state.prefetch;
        this.holders = state.positions.holders;
        this.instruments = state.instruments;
        this.lines = state.deleveragingLines;
        this.margin = margin;
        this.choices = state.choices;
        this.settlement = settlement;
        this.cancels = cancels;
        this.feed = feed;

        this.counterparty = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    /** Also for a proposal that was ignored, since those that follow it name others. */
    void keepInLine(LiquidateDecoder proposal) {
        if (!DeleveragingLines.isLine(proposal.line()) || instruments.find(proposal.instrumentId()) == null) {
            return;
        }
        for (int bits = proposal.joining(); bits != 0; bits &= bits - 1) {
            int index = Integer.numberOfTrailingZeros(bits);
            int name = proposal.counterparties(index);
            if (counterparty.find(name)
                    && position.find(name, proposal.instrumentId()).size() != 0) {
                lines.join(proposal.line(), place(proposal, index), name);
            }
        }
    }

    private static int place(LiquidateDecoder proposal, int index) {
        return proposal.places(index) & (DeleveragingLines.PLACES - 1);
    }

    /** @param proposal null in a roll call, which takes only the largest holders */
    void close(Closeout closeout, LiquidateDecoder proposal) {
        Instrument perpetual = closeout.ticket.instrument();
        Side side = Sides.opposite(closeout.ticket.order.side());
        long concession = closeout.concession();
        boolean goesOn = proposal == null || takeNamed(closeout, proposal, side, concession);
        int left = goesOn ? Liquidations.MOST_LARGEST_HOLDERS : 0;
        while (left > 0 && !hasEnough(closeout)) {
            counterparty.moveTo(holders.largest(perpetual.id(), -Sides.signed(side, 1), venue.nowNanos()));
            left -= take(closeout, side, concession);
        }
    }

    /** Returns whether the largest holders are to follow. */
    private boolean takeNamed(Closeout closeout, LiquidateDecoder proposal, Side side, long concession) {
        turnsLeft = MOST_FROM_LINE;
        boolean goesOn = false;
        for (int index = 0; index < LiquidateDecoder.counterpartiesLength(); index++) {
            int name = proposal.counterparties(index);
            goesOn |= name == Liquidations.LARGEST_HOLDERS;
            if (counterparty.find(name)) {
                if (takeFromLine(closeout, proposal.line(), place(proposal, index), side, concession)) {
                    return false;
                }
                counterparty.moveTo(name);
                take(closeout, side, concession);
                if (hasEnough(closeout)) {
                    return false;
                }
            }
        }
        // A full message may be followed by names that rank ahead of the rest of the line.
        if (proposal.counterparties(LiquidateDecoder.counterpartiesLength() - 1) <= 0) {
            takeFromLine(closeout, proposal.line(), DeleveragingLines.PLACES, side, concession);
        }
        return goesOn;
    }

    /** Returns whether the line had all that was wanted. */
    private boolean takeFromLine(Closeout closeout, long line, int belowPlace, Side side, long concession) {
        while (turnsLeft > 0 && counterparty.find(lines.firstAccount(line, belowPlace))) {
            turnsLeft -= take(closeout, side, concession);
            if (position.opposite(closeout.ticket.instrument().side(side)) == 0) {
                lines.removeFirst(line);
            }
            if (hasEnough(closeout)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasEnough(Closeout closeout) {
        return closeout.wantedAt(closeout.ticket.instrument().referencePrice()) == 0;
    }

    /** Returns its work, and leaves the counterparty's position in hand. */
    private int take(Closeout closeout, Side side, long concession) {
        prefetch.beforeDeleveraging(counterparty);
        int ordersBefore = counterparty.openOrders();
        Instrument perpetual = closeout.ticket.instrument();
        long held = position.find(counterparty.id(), perpetual.id()).opposite(perpetual.side(side));
        long quantity = Math.min(held, closeout.wantedAt(perpetual.referencePrice()));
        if (quantity > 0) {
            execute(closeout, side, quantity, affordable(concession, perpetual, quantity));
        }
        return 1 + ordersBefore - counterparty.openOrders();
    }

    private void execute(Closeout closeout, Side side, long quantity, long concession) {
        Instrument perpetual = closeout.ticket.instrument();
        long price = perpetual.clampPrice(perpetual.referencePrice() + Sides.signed(side, concession));
        // A whole position is valued at the rounding that is against it, so its holder loses nothing by that.
        boolean roundsForAccount = closeout.isTight() && quantity == Math.abs(position.size());
        settlement.begin(roundsForAccount ? closeout.ticket.side() : perpetual.side(side), price, quantity);
        feed.traded(perpetual.side(side), Feed.NO_ORDER, 0);
        settlement.impose(perpetual, counterparty.id(), side, Liquidity.Deleveraging);
        settlement.settleLiquidated(closeout.ticket, Liquidity.Deleveraging);
        closeout.onDeleveraged(price, quantity);
        position.find(counterparty.id(), perpetual.id());
        cancels.trimming.afterImposedFill(counterparty, position, perpetual.side(side), CancelReason.Deleveraging);
    }

    /** A counterparty gives up no more than its profit on this book, and no more than leaves it healthy. */
    private long affordable(long concession, Instrument perpetual, long quantity) {
        if (concession == 0) {
            return 0;
        }
        long profit = Math.max(0, position.unrealised(perpetual));
        long most = Math.min(concession, perpetual.priceOf(profit, Math.abs(position.size())));
        Totals totals = margin.exact(counterparty.id(), choices.poolOf(counterparty, perpetual.id()));
        long spare = Math.max(0, totals.equity() - totals.maintenance());
        return perpetual.up(most, quantity) <= spare ? most : perpetual.priceOf(spare, quantity);
    }
}
