package meridian.reference.model;

import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.Liquidity;

/** Section 8. */
final class Liquidation {
    private static final long LEAST_ROOM_BPS = -5_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Matching matching;

    Liquidation(Venue venue, Outputs outputs, Matching matching) {
        this.venue = venue;
        this.outputs = outputs;
        this.matching = matching;
    }

    void onProposal(LiquidateDecoder proposal) {
        Account account = venue.accounts.get(proposal.accountId());
        Instrument instrument = venue.instruments.get(proposal.instrumentId());
        if (account == null || instrument == null || proposal.liquidationCount() != account.liquidations) {
            return;
        }
        Position position = account.position(instrument);
        boolean priced = instrument.status == InstrumentStatus.Open && !instrument.indexIsStale(venue.nowNanos);
        if (position.size == 0 || !priced || !account.belowMaintenance()) {
            return;
        }

        account.liquidations++;
        matching.cancelAll(account.orders(), CancelReason.Liquidation);
        long sizeBefore = Math.abs(position.size);
        long penalty = account.belowMaintenance() ? close(account, position, proposal) : 0;

        Account.Funds funds = account.funds(Numbers.MARGIN_ASSET);
        long insurancePaid = account.gross() == 0 ? Numbers.clamp(-funds.balance, 0, venue.insuranceFund) : 0;
        funds.balance += insurancePaid;
        venue.insuranceFund -= insurancePaid;
        outputs.liquidated(account, instrument, sizeBefore - Math.abs(position.size), penalty, insurancePaid);
    }

    /** Steps 2 to 5. Returns the penalty. */
    private long close(Account account, Position position, LiquidateDecoder proposal) {
        Instrument instrument = position.instrument;
        long limit = closingPrice(position, room(account, instrument));
        Order order =
                new Order(venue.sequence, account, instrument, position.closingSide(), limit, Math.abs(position.size));
        matching.match(order);
        long notionalInBook = order.filledValue * instrument.multiplier;

        if (order.open > 0 && account.equity() < 0) {
            long price = closingPrice(position, Math.min(0, room(account, instrument)));
            for (int place = 0; place < LiquidateDecoder.counterpartiesLength() && order.open > 0; place++) {
                Account counterparty = venue.accounts.get(proposal.counterparties(place));
                if (counterparty != null
                        && Long.signum(counterparty.position(instrument).size) == -Long.signum(position.size)) {
                    deleverage(counterparty, order, price);
                }
            }
        }

        long penalty =
                Math.min(Numbers.fee(notionalInBook, instrument.liquidationFeeBps), Math.max(0, account.equity()));
        account.funds(Numbers.MARGIN_ASSET).balance -= penalty;
        venue.insuranceFund += penalty;
        return penalty;
    }

    private void deleverage(Account counterparty, Order order, long price) {
        Position position = counterparty.position(order.instrument);
        matching.cancelAll(counterparty.orders(order.instrument), CancelReason.Deleveraging);
        long quantity = Math.min(order.open, Math.abs(position.size));
        Order other =
                new Order(venue.sequence, counterparty, order.instrument, position.closingSide(), price, quantity);
        venue.lastExecutionId++;
        outputs.bookTrade(other, quantity, 0);
        matching.fill(other, Liquidity.Deleveraging, price, quantity);
        matching.fill(order, Liquidity.Deleveraging, price, quantity);
    }

    private long room(Account account, Instrument instrument) {
        long basisPoint = Numbers.ceil(account.gross(), Numbers.BPS);
        return Numbers.clamp(
                Math.floorDiv(account.equity() + venue.insuranceFund, basisPoint), LEAST_ROOM_BPS, instrument.bandBps);
    }

    private static long closingPrice(Position position, long room) {
        long mark = position.instrument.mark();
        return position.instrument.clampPrice(
                mark - Long.signum(position.size) * Math.floorDiv(mark * room, Numbers.BPS));
    }
}
