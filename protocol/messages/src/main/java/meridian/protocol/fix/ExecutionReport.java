package meridian.protocol.fix;

import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Both directions of the mapping between a clearing fill and a FIX ExecutionReport; see docs/drop-copy.md. */
public final class ExecutionReport {
    static final char TRADE = 'F';
    static final char PARTIALLY_FILLED = '1';
    static final char FILLED = '2';
    private static final char EXCHANGE_SYMBOL = '8';
    static final char ABSOLUTE = '3';
    private static final char ADDED_LIQUIDITY = '1';
    private static final char REMOVED_LIQUIDITY = '2';
    private static final int EXTRA_AVERAGE_DECIMALS = 4;

    /** How an instrument's integers are written as decimals. */
    public record Notation(String symbol, int priceDecimals, int quantityDecimals, int quoteDecimals) {}

    private ExecutionReport() {}

    /** Adds the body to a message whose header has been written. */
    public static void write(ClearingFillDecoder fill, Notation notation, FixWriter report) {
        int priceDecimals = notation.priceDecimals();
        int quantityDecimals = notation.quantityDecimals();
        report.integer(Tag.ORDER_ID, fill.orderId())
                .pair(Tag.EXEC_ID, fill.executionId(), fill.sideRaw(), fill.timeline())
                .integer(Tag.SECONDARY_EXEC_ID, fill.sequence())
                .integer(Tag.CL_ORD_ID, fill.orderRef())
                .integer(Tag.SECONDARY_CL_ORD_ID, fill.sessionId())
                .integer(Tag.ACCOUNT, fill.accountId())
                .character(Tag.EXEC_TYPE, TRADE)
                .character(Tag.ORD_STATUS, fill.openQuantity() == 0 ? FILLED : PARTIALLY_FILLED)
                .text(Tag.SYMBOL, notation.symbol())
                .integer(Tag.SECURITY_ID, fill.instrumentId())
                .character(Tag.SECURITY_ID_SOURCE, EXCHANGE_SYMBOL)
                .character(Tag.SIDE, (char) ('0' + fill.sideRaw()))
                .decimal(Tag.LAST_PX, fill.price(), priceDecimals)
                .decimal(Tag.LAST_QTY, fill.quantity(), quantityDecimals);
        writeProgress(fill.openQuantity(), fill.filledQuantity(), fill.filledValue(), notation, report)
                .decimal(Tag.COMMISSION, fill.fee(), notation.quoteDecimals())
                .character(Tag.COMM_TYPE, ABSOLUTE)
                .time(Tag.TRANSACT_TIME, fill.time());
        if (fill.reportNumber() > 0) { // One that was stored under schema 2 has none of these.
            report.integer(Tag.SECONDARY_ORDER_ID, fill.reportNumber())
                    .decimal(Tag.ACCRUED_INTEREST_AMT, fill.funding(), notation.quoteDecimals())
                    .decimal(Tag.NET_MONEY, fill.proceeds() - fill.funding() - fill.fee(), notation.quoteDecimals())
                    .decimal(Tag.END_CASH, fill.balance(), notation.quoteDecimals());
        }
        writeLiquidity(fill.liquidity(), report);
        String tag = tagOf(fill);
        if (!tag.isEmpty()) {
            report.text(Tag.CL_ORD_LINK_ID, tag);
        }
    }

    /** It is empty for an order that had none, whose fill ends before that field. */
    public static String tagOf(ClearingFillDecoder fill) {
        return fill.encodedLength() > ClearingFillDecoder.tagEncodingOffset() ? fill.tag() : "";
    }

    static FixWriter writeProgress(long open, long filled, long filledValue, Notation notation, FixWriter report) {
        long average = filled == 0 ? 0 : averagePrice(filled, filledValue, notation);
        return report.decimal(Tag.LEAVES_QTY, open, notation.quantityDecimals())
                .decimal(Tag.CUM_QTY, filled, notation.quantityDecimals())
                .decimal(Tag.AVG_PX, average, notation.priceDecimals() + EXTRA_AVERAGE_DECIMALS)
                .decimal(Tag.GROSS_TRADE_AMT, filledValue, notation.quoteDecimals());
    }

    static void writeLiquidity(Liquidity liquidity, FixWriter report) {
        switch (liquidity) {
            case Maker -> report.character(Tag.LAST_LIQUIDITY_IND, ADDED_LIQUIDITY);
            case Taker -> report.character(Tag.LAST_LIQUIDITY_IND, REMOVED_LIQUIDITY);
            default -> report.text(Tag.TEXT, liquidity.name());
        }
    }

    /** Recovers the fill exactly, except that its time is cut to whole milliseconds and that {@code sinceLastReport} is left alone, as is the tag if there is none. */
    public static void read(FixMessage report, ClearingFillEncoder fill) {
        fill.sequence(report.integer(Tag.SECONDARY_EXEC_ID))
                .time(report.time(Tag.TRANSACT_TIME))
                .executionId(report.firstOfPair(Tag.EXEC_ID))
                .timeline(report.suffixOfPair(Tag.EXEC_ID))
                .accountId((int) report.integer(Tag.ACCOUNT))
                .sessionId((int) report.integer(Tag.SECONDARY_CL_ORD_ID))
                .orderId(report.integer(Tag.ORDER_ID))
                .orderRef(report.integer(Tag.CL_ORD_ID))
                .instrumentId((short) report.integer(Tag.SECURITY_ID))
                .side(report.integer(Tag.SIDE) == Side.Buy.value() ? Side.Buy : Side.Sell)
                .liquidity(liquidity(report))
                .price(report.units(Tag.LAST_PX))
                .quantity(report.units(Tag.LAST_QTY))
                .openQuantity(report.units(Tag.LEAVES_QTY))
                .filledQuantity(report.units(Tag.CUM_QTY))
                .filledValue(report.units(Tag.GROSS_TRADE_AMT))
                .fee(report.units(Tag.COMMISSION))
                .reportNumber(report.has(Tag.SECONDARY_ORDER_ID) ? report.integer(Tag.SECONDARY_ORDER_ID) : 0);
        if (report.has(Tag.CL_ORD_LINK_ID)) {
            fill.tag(readTag(report));
        }
        if (report.has(Tag.NET_MONEY)) {
            long funding = report.units(Tag.ACCRUED_INTEREST_AMT);
            fill.proceeds(report.units(Tag.NET_MONEY) + funding + report.units(Tag.COMMISSION))
                    .funding(funding)
                    .balance(report.units(Tag.END_CASH));
        } else {
            fill.proceeds(ClearingFillEncoder.proceedsNullValue())
                    .funding(ClearingFillEncoder.fundingNullValue())
                    .balance(ClearingFillEncoder.balanceNullValue());
        }
    }

    private static String readTag(FixMessage report) {
        String tag = report.text(Tag.CL_ORD_LINK_ID);
        if (tag.length() > ClearingFillEncoder.tagLength()) {
            throw new FixFormatException("ClOrdLinkID is longer than any tag");
        }
        return tag;
    }

    /** By long division, because the value with all the average's decimals may not fit in 64 bits. */
    private static long averagePrice(long quantity, long value, Notation notation) {
        int decimals = notation.quoteDecimals() - notation.quantityDecimals();
        int wanted = notation.priceDecimals() + EXTRA_AVERAGE_DECIMALS;
        int atOnce = Math.max(0, Math.min(wanted - decimals, (Long.numberOfLeadingZeros(value) - 1) * 3 / 10));
        long average = value * Digits.tenTo(atOnce) / quantity;
        long remainder = value * Digits.tenTo(atOnce) - average * quantity;
        decimals += atOnce;
        for (; decimals < wanted; decimals++) {
            average = average * 10 + remainder * 10 / quantity;
            remainder = remainder * 10 % quantity;
        }
        for (; decimals > wanted; decimals--) {
            average /= 10;
        }
        return average;
    }

    private static Liquidity liquidity(FixMessage report) {
        if (report.has(Tag.LAST_LIQUIDITY_IND)) {
            return report.character(Tag.LAST_LIQUIDITY_IND) == ADDED_LIQUIDITY ? Liquidity.Maker : Liquidity.Taker;
        }
        try {
            return Liquidity.valueOf(report.text(Tag.TEXT));
        } catch (IllegalArgumentException e) {
            return Liquidity.SBE_UNKNOWN; // A newer venue may have more kinds, and the fill counts all the same.
        }
    }
}
