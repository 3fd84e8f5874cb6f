package meridian.frontend.clearing;

import java.util.Set;
import java.util.function.Supplier;
import meridian.delivery.topics.Notations;
import meridian.protocol.fix.CollateralReport;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.fix.TraderReport;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** Writes each kind of report in FIX. No other part of this front end knows the kinds. */
final class ReportWriter {

    private static final Set<String> ORDER_REPORTS = Set.of(
            String.valueOf(Fix.EXECUTION_REPORT),
            Fix.COLLATERAL_RESPONSE,
            String.valueOf(Fix.ORDER_CANCEL_REJECT),
            String.valueOf(Fix.BUSINESS_REJECT),
            String.valueOf(Fix.ORDER_MASS_CANCEL_REPORT));

    private final Supplier<Listings> listings;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private final ClearingBalanceChangedDecoder change = new ClearingBalanceChangedDecoder();
    private final FixOrderReportDecoder order = new FixOrderReportDecoder();
    private int template;
    private ExecutionReport.Notation notation;

    ReportWriter(Supplier<Listings> listings) {
        this.listings = listings;
    }

    /** False if a Reject or BusinessMessageReject shows by itself that nothing is to be repeated for it. */
    static boolean mayConcernAReport(FixMessage reject) {
        if (reject.has(Tag.REF_MSG_TYPE) && reject.text(Tag.REF_MSG_TYPE).equals(Fix.COLLATERAL_REPORT)) {
            // A firm may want only fills.
            return !reject.has(Tag.BUSINESS_REJECT_REASON)
                    || reject.integer(Tag.BUSINESS_REJECT_REASON) != Fix.UNSUPPORTED_MSG_TYPE;
        }
        return !reject.has(Tag.REF_MSG_TYPE) || ORDER_REPORTS.contains(reject.text(Tag.REF_MSG_TYPE));
    }

    /** Takes up the report that the other methods write. Returns false if it must wait for an answer from a replica. */
    boolean load(DirectBuffer report, int offset) {
        template = header.wrap(report, offset).templateId();
        int key = switch (template) {
            case ClearingFillDecoder.TEMPLATE_ID ->
                fill.wrapAndApplyHeader(report, offset, header).instrumentId();
            case FixOrderReportDecoder.TEMPLATE_ID ->
                order.wrapAndApplyHeader(report, offset, header).instrumentId();
            default ->
                Notations.keyOfAsset(
                        change.wrapAndApplyHeader(report, offset, header).assetId());
        };
        notation = key == 0 ? TraderReport.NO_INSTRUMENT : listings.get().notation(key);
        return notation != null;
    }

    /** Whether it answers a trader's request. */
    boolean isAnswer() {
        return template == FixOrderReportDecoder.TEMPLATE_ID && order.kind() != FixRequestKind.None;
    }

    /** The caller may then add to the header. */
    FixWriter begin(FixWriter writer, long msgSeqNum, long sendingNanos) {
        return switch (template) {
            case ClearingFillDecoder.TEMPLATE_ID -> writer.begin(Fix.EXECUTION_REPORT, msgSeqNum, sendingNanos);
            case FixOrderReportDecoder.TEMPLATE_ID -> TraderReport.begin(order, writer, msgSeqNum, sendingNanos);
            default -> writer.begin(Fix.COLLATERAL_REPORT, msgSeqNum, sendingNanos);
        };
    }

    FixWriter writeBody(FixWriter writer) {
        switch (template) {
            case ClearingFillDecoder.TEMPLATE_ID -> ExecutionReport.write(fill, notation, writer);
            case FixOrderReportDecoder.TEMPLATE_ID -> TraderReport.write(order, notation, writer);
            default -> CollateralReport.write(change, notation.symbol(), notation.quoteDecimals(), writer);
        }
        return writer;
    }
}
