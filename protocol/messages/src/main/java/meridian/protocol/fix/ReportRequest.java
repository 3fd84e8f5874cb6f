package meridian.protocol.fix;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/**
 * A firm's TradeCaptureReportRequest for a range of its report numbers, and the acknowledgement that ends the answer. See
 * docs/drop-copy.md.
 *
 * @param from {@link #ABSENT} to ask only for the highest number
 * @param through {@link #ABSENT} for all that there are
 * @param heldId the ID of the report before the first, as the firm holds it, or empty
 */
public record ReportRequest(String id, long from, long through, String heldId) {
    public static final long ABSENT = -1;

    private static final int ALL_TRADES = 0;
    private static final int SUCCESSFUL = 0;
    private static final int OTHER_RESULT = 99;
    private static final int COMPLETED = 1;
    private static final int REJECTED = 2;

    public static ReportRequest read(FixMessage request) {
        return new ReportRequest(
                request.identifier(Tag.TRADE_REQUEST_ID),
                request.has(Tag.TRADE_REPORT_ID) ? request.integer(Tag.TRADE_REPORT_ID) : ABSENT,
                request.has(Tag.SECONDARY_TRADE_REPORT_ID) ? request.integer(Tag.SECONDARY_TRADE_REPORT_ID) : ABSENT,
                request.has(Tag.EXEC_ID) ? request.identifier(Tag.EXEC_ID) : "");
    }

    /** The ExecID of a fill, or the CollRptID of a change of a balance. */
    public static String idOf(DirectBuffer report, int offset) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        if (Envelope.templateId(report, offset) == ClearingFillDecoder.TEMPLATE_ID) {
            ClearingFillDecoder fill = new ClearingFillDecoder().wrapAndApplyHeader(report, offset, header);
            return FixWriter.pair(fill.executionId(), fill.sideRaw(), fill.timeline());
        }
        ClearingBalanceChangedDecoder change =
                new ClearingBalanceChangedDecoder().wrapAndApplyHeader(report, offset, header);
        return FixWriter.pair(change.reportNumber(), CollateralReport.NO_SIDE, change.timeline());
    }

    /** If so, the acknowledgement's Text is the highest report number. If not, it is the reason. */
    public static boolean isCompleted(FixMessage acknowledgement) {
        return acknowledgement.integer(Tag.TRADE_REQUEST_STATUS) == COMPLETED;
    }

    /** Adds the body to a message whose header has been written, as the two ways to acknowledge it do. */
    public FixWriter write(FixWriter request) {
        request.text(Tag.TRADE_REQUEST_ID, id).integer(Tag.TRADE_REQUEST_TYPE, ALL_TRADES);
        if (from != ABSENT) {
            request.integer(Tag.TRADE_REPORT_ID, from);
        }
        if (!heldId.isEmpty()) {
            request.text(Tag.EXEC_ID, heldId);
        }
        return through == ABSENT ? request : request.integer(Tag.SECONDARY_TRADE_REPORT_ID, through);
    }

    public FixWriter complete(FixWriter acknowledgement, long highest) {
        return acknowledge(acknowledgement, SUCCESSFUL, COMPLETED).integer(Tag.TEXT, highest);
    }

    public FixWriter reject(FixWriter acknowledgement, String reason) {
        return acknowledge(acknowledgement, OTHER_RESULT, REJECTED).text(Tag.TEXT, reason);
    }

    public long first(long highest) {
        return from == ABSENT ? highest + 1 : from;
    }

    public long last(long highest) {
        return through == ABSENT ? highest : through;
    }

    /** Null if a firm with so many reports can be sent the range. */
    public String fault(long highest) {
        if (from == 0 || (through != ABSENT && (from == ABSENT || through < from))) {
            return "the first report number must be from 1 to the last";
        }
        return first(highest) > highest + 1 || last(highest) > highest
                ? "the firm's highest report number is " + highest
                : null;
    }

    private FixWriter acknowledge(FixWriter acknowledgement, int result, int status) {
        return acknowledgement
                .text(Tag.TRADE_REQUEST_ID, id)
                .integer(Tag.TRADE_REQUEST_TYPE, ALL_TRADES)
                .integer(Tag.TRADE_REQUEST_RESULT, result)
                .integer(Tag.TRADE_REQUEST_STATUS, status)
                .text(Tag.SYMBOL, "[N/A]");
    }
}
