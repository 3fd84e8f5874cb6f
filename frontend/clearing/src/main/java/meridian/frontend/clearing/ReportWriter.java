package meridian.frontend.clearing;

import meridian.delivery.topics.Notations;
import meridian.protocol.fix.CollateralReport;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** Writes each kind of report in FIX. No other part of this front end knows the kinds. */
final class ReportWriter {

    private final Clearing clearing;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private final ClearingBalanceChangedDecoder change = new ClearingBalanceChangedDecoder();
    private boolean isFill;
    private ExecutionReport.Notation notation;

    ReportWriter(Clearing clearing) {
        this.clearing = clearing;
    }

    /** False if a Reject or BusinessMessageReject shows by itself that nothing is to be repeated for it. */
    static boolean mayConcernAReport(FixMessage reject) {
        if (reject.has(Tag.REF_MSG_TYPE) && reject.text(Tag.REF_MSG_TYPE).equals(Fix.COLLATERAL_REPORT)) {
            // A firm may want only fills.
            return !reject.has(Tag.BUSINESS_REJECT_REASON)
                    || reject.integer(Tag.BUSINESS_REJECT_REASON) != Fix.UNSUPPORTED_MSG_TYPE;
        }
        return !reject.has(Tag.REF_MSG_TYPE)
                || reject.text(Tag.REF_MSG_TYPE).equals(String.valueOf(Fix.EXECUTION_REPORT));
    }

    /** Takes up the report that the other methods write. Returns false if it must wait for an answer from a replica. */
    boolean load(DirectBuffer report, int offset) {
        isFill = header.wrap(report, offset).templateId() == ClearingFillDecoder.TEMPLATE_ID;
        notation = clearing.notation(
                isFill
                        ? fill.wrapAndApplyHeader(report, offset, header).instrumentId()
                        : Notations.keyOfAsset(change.wrapAndApplyHeader(report, offset, header)
                                .assetId()));
        return notation != null;
    }

    /** The caller may then add to the header. */
    FixWriter begin(FixWriter writer, long msgSeqNum, long sendingNanos) {
        return isFill
                ? writer.begin(Fix.EXECUTION_REPORT, msgSeqNum, sendingNanos)
                : writer.begin(Fix.COLLATERAL_REPORT, msgSeqNum, sendingNanos);
    }

    FixWriter writeBody(FixWriter writer) {
        if (isFill) {
            ExecutionReport.write(fill, notation, writer);
        } else {
            CollateralReport.write(change, notation.symbol(), notation.quoteDecimals(), writer);
        }
        return writer;
    }
}
