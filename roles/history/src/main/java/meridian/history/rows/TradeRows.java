package meridian.history.rows;

import java.math.BigInteger;
import meridian.core.Core;
import meridian.core.state.Sessions;
import meridian.core.view.Listing;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BalanceChangedDecoder;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/** The rows for what traders' sessions are told. */
final class TradeRows {
    private static final int MARGIN_ASSET = 1;

    /** @param baseAtoms in one unit of quantity; 0 for a perpetual */
    private record Book(int baseAssetId, int quoteAssetId, long baseAtoms, int valueExponent) {}

    private final Core core;
    private final int[] accountOfSession = new int[Sessions.MAX_ID + 1];
    private final Book[] books = new Book[Core.MAX_INSTRUMENT_ID + 1];
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderFilledDecoder fill = new OrderFilledDecoder();
    private final BalanceChangedDecoder change = new BalanceChangedDecoder();
    private final LiquidatedDecoder liquidated = new LiquidatedDecoder();

    TradeRows(Core core) {
        this.core = core;
    }

    void onFilled(Batch batch, int sessionId, DirectBuffer response, int offset) {
        fill.wrapAndApplyHeader(response, offset, header);
        Book book = book(fill.instrumentId());
        Rows row = batch.row(Table.FILLS)
                .add(fill.executionId())
                .add(accountOf(sessionId))
                .add(fill.orderRef() == 0 ? 0 : sessionId)
                .add(fill.orderRef())
                .add(fill.instrumentId())
                .add(fill.side())
                .add(fill.liquidity())
                .add(fill.price())
                .add(fill.quantity())
                .add(fill.openQuantity())
                .add(book.quoteAssetId())
                .add(fill.proceeds())
                .add(fill.funding())
                .add(fill.fee());
        if (book.baseAtoms() == 0) {
            row.addNulls(2);
        } else {
            row.add(book.baseAssetId())
                    .add((fill.side() == Side.Buy ? fill.quantity() : -fill.quantity()) * book.baseAtoms());
        }
        if (fill.notional() == OrderFilledDecoder.notionalNullValue()) {
            row.addNulls(1);
        } else {
            row.add(fill.notional());
        }
        if (fill.liquidity() == Liquidity.Maker) { // Each trade on a book has exactly one.
            batch.candles()
                    .onTrade(
                            fill.sequence(),
                            fill.time(),
                            fill.instrumentId(),
                            fill.price(),
                            fill.quantity(),
                            book.valueExponent());
        }
    }

    void onLiquidated(Batch batch, int sessionId, DirectBuffer response, int offset) {
        if (liquidated.wrapAndApplyHeader(response, offset, header).isCopy() == Flag.Yes) {
            return;
        }
        int accountId = accountOf(sessionId);
        batch.row(Table.LIQUIDATIONS)
                .add(accountId)
                .add(liquidated.instrumentId())
                .add(liquidated.quantity())
                .add(liquidated.penalty())
                .add(liquidated.insurancePaid());
        payMargin(batch, ChangeCause.LiquidationPenalty, accountId, VenueAccount.INSURANCE.id(), liquidated.penalty());
        payMargin(
                batch,
                ChangeCause.InsurancePayment,
                VenueAccount.INSURANCE.id(),
                accountId,
                liquidated.insurancePaid());
    }

    /** Only for the changes whose amounts no request or other response has. */
    void onBalanceChanged(Batch batch, int sessionId, DirectBuffer response, int offset, DirectBuffer request) {
        if (change.wrapAndApplyHeader(response, offset, header).isCopy() == Flag.Yes) {
            return;
        }
        int fund = VenueAccount.INSURANCE.id();
        ChangeCause cause = change.cause();
        long amount = change.amount();
        switch (cause) {
            case FundCap -> {
                payMargin(batch, cause, fund, accountOf(sessionId), Math.max(0, amount));
                payMargin(batch, cause, accountOf(sessionId), fund, Math.max(0, -amount));
            }
            // What a bust repays. Payments by the fund are in Liquidated.
            case InsurancePayment -> payMargin(batch, cause, accountOf(sessionId), fund, Math.max(0, -amount));
            // Even for 0, since it is this row that names the busted execution.
            case Bust ->
                batch.transfer(cause.name(), VenueAccount.FEES.id(), accountOf(sessionId), change.assetId(), amount)
                        .add(Long.toString(change.reference()));
            case SubAccountTransfer -> {
                boolean isGathered = Envelope.templateId(request, 0) != MoveFundsDecoder.TEMPLATE_ID;
                if (isGathered && amount > 0) {
                    int from = (int) change.reference();
                    batch.transfer(cause.name(), from, accountOf(sessionId), change.assetId(), amount)
                            .addNulls(1);
                }
            }
            default -> {}
        }
    }

    private static void payMargin(Batch batch, ChangeCause cause, int fromAccountId, int toAccountId, long amount) {
        if (amount != 0) {
            batch.transfer(cause.name(), fromAccountId, toAccountId, MARGIN_ASSET, amount)
                    .addNulls(1);
        }
    }

    int accountOf(int sessionId) {
        if (accountOfSession[sessionId] == 0) {
            accountOfSession[sessionId] = core.session(sessionId).accountId();
        }
        return accountOfSession[sessionId];
    }

    private Book book(int instrumentId) {
        if (books[instrumentId] == null) {
            Listing listing = core.instrument(instrumentId).listing();
            long baseAtoms = listing.kind() == InstrumentKind.Spot
                    ? BigInteger.TEN
                            .pow(core.asset(listing.baseAssetId()).decimals() - listing.quantityDecimals())
                            .longValueExact()
                    : 0;
            books[instrumentId] = new Book(
                    listing.baseAssetId(),
                    listing.quoteAssetId(),
                    baseAtoms,
                    listing.quoteDecimals() - listing.priceDecimals() - listing.quantityDecimals());
        }
        return books[instrumentId];
    }
}
