package meridian.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.history.read.OrderState;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderRenamedDecoder;
import org.agrona.DirectBuffer;

/** The names under which FIX has reported orders, and fills by their ExecIDs. */
final class GivenNames implements OutputHandler {
    final Set<OrderState.Id> renamed = new HashSet<>();
    final Map<OrderState.Id, String> lastReplaces = new HashMap<>();
    final Map<String, String> toEngines = new HashMap<>();
    final Map<String, String> toFirms = new HashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private OrderState.Id beingReplaced;

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        switch (Envelope.templateId(message, offset)) {
            case OrderRenamedDecoder.TEMPLATE_ID -> {
                beingReplaced = new OrderState.Id(
                        key,
                        new OrderRenamedDecoder()
                                .wrapAndApplyHeader(message, offset, header)
                                .orderRef());
                renamed.add(beingReplaced);
            }
            case ClearingFillDecoder.TEMPLATE_ID -> {
                var fill = new ClearingFillDecoder().wrapAndApplyHeader(message, offset, header);
                toFirms.put(fill.executionId() + "-" + fill.side(), ExecutionReport.tagOf(fill));
            }
            case FixOrderReportDecoder.TEMPLATE_ID -> {
                var report = new FixOrderReportDecoder().wrapAndApplyHeader(message, offset, header);
                if (report.execType() == FixExecType.Filled) {
                    toEngines.put(report.executionId() + "-" + report.side(), report.clOrdId());
                } else if (report.execType() == FixExecType.Replaced
                        && !report.origClOrdId().isEmpty()) {
                    lastReplaces.put(beingReplaced, report.clOrdId());
                }
            }
            default -> {}
        }
    }
}
