package meridian.frontend.clearing;

import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** Writes each kind of report in FIX. No other part of this front end knows the kinds. */
final class ReportWriter {
    private final Clearing clearing;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private ExecutionReport.Notation notation;

    ReportWriter(Clearing clearing) {
        this.clearing = clearing;
    }

    /** False if a Reject or BusinessMessageReject shows by itself that nothing is to be repeated for it. */
    static boolean mayConcernAReport(FixMessage reject) {
        return !reject.has(Tag.REF_MSG_TYPE)
                || reject.text(Tag.REF_MSG_TYPE).equals(String.valueOf(Fix.EXECUTION_REPORT));
    }

    /** Takes up the report that the other methods write. Returns false if it must wait for an answer from a replica. */
    boolean load(DirectBuffer report, int offset) {
        fill.wrapAndApplyHeader(report, offset, header);
        notation = clearing.notation(fill.instrumentId());
        return notation != null;
    }

    /** The caller may then add to the header. */
    FixWriter begin(FixWriter writer, long msgSeqNum, long sendingNanos) {
        return writer.begin(Fix.EXECUTION_REPORT, msgSeqNum, sendingNanos);
    }

    FixWriter writeBody(FixWriter writer) {
        ExecutionReport.write(fill, notation, writer);
        return writer;
    }
}
