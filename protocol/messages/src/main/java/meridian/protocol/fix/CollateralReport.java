package meridian.protocol.fix;

import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;

/** Both directions of the mapping between a change of a balance and a FIX CollateralReport; see docs/drop-copy.md. */
public final class CollateralReport {
    private static final int ASSIGNED = 3;
    /** Makes the report's ID differ from every ExecID. */
    static final int NO_SIDE = 0;

    private static final char EXCHANGE_SYMBOL = '8';
    private static final int EXECUTION_TIME = 1;
    private static final ChangeCause[] CAUSES = ChangeCause.values();

    private CollateralReport() {}

    /** Adds the body to a message whose header has been written. */
    public static void write(ClearingBalanceChangedDecoder change, String asset, int decimals, FixWriter report) {
        report.pair(Tag.COLL_RPT_ID, change.reportNumber(), NO_SIDE, change.timeline())
                .integer(Tag.COLL_STATUS, ASSIGNED)
                .integer(Tag.ACCOUNT, change.accountId())
                .integer(Tag.CL_ORD_ID, change.reference())
                .integer(Tag.ORDER_ID, change.sequence())
                .integer(Tag.SECONDARY_ORDER_ID, change.reportNumber())
                .text(Tag.SYMBOL, asset)
                .integer(Tag.SECURITY_ID, change.assetId())
                .character(Tag.SECURITY_ID_SOURCE, EXCHANGE_SYMBOL)
                .decimal(Tag.QUANTITY, change.amount(), decimals)
                .decimal(Tag.END_CASH, change.balance(), decimals)
                .integer(Tag.NO_TRD_REG_TIMESTAMPS, 1)
                .time(Tag.TRD_REG_TIMESTAMP, change.time())
                .integer(Tag.TRD_REG_TIMESTAMP_TYPE, EXECUTION_TIME)
                .text(Tag.TEXT, change.cause().name());
    }

    /** Recovers the change exactly, except that its time is cut to whole milliseconds and {@code sinceLastReport} is left alone. */
    public static void read(FixMessage report, ClearingBalanceChangedEncoder change) {
        change.sequence(report.integer(Tag.ORDER_ID))
                .time(report.time(Tag.TRD_REG_TIMESTAMP))
                .accountId((int) report.integer(Tag.ACCOUNT))
                .assetId((short) report.integer(Tag.SECURITY_ID))
                .cause(cause(report.text(Tag.TEXT)))
                .amount(report.units(Tag.QUANTITY))
                .balance(report.units(Tag.END_CASH))
                .reference(report.integer(Tag.CL_ORD_ID))
                .reportNumber(report.integer(Tag.SECONDARY_ORDER_ID))
                .timeline(report.suffixOfPair(Tag.COLL_RPT_ID));
    }

    /** A newer venue may have more causes, and the amount counts all the same. */
    private static ChangeCause cause(String name) {
        for (ChangeCause cause : CAUSES) {
            if (cause.name().equals(name)) {
                return cause;
            }
        }
        return ChangeCause.SBE_UNKNOWN;
    }
}
