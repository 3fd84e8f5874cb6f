package meridian.reference.model;

import java.util.Objects;
import java.util.function.Consumer;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Section 17: the report that goes with a response, for a session that speaks FIX. */
final class FixReports {
    private final Venue venue;
    private final OutputHandler handler;
    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + FixOrderReportEncoder.BLOCK_LENGTH]);

    FixReports(Venue venue, OutputHandler handler) {
        this.venue = venue;
        this.handler = handler;
    }

    void report(Order order, FixExecType type, boolean outcome) {
        report(order.session, order, type, outcome, report -> {});
    }

    void rejected(Session session, Rejection rejection) {
        FixMessage message = venue.fixMessage;
        if (message != null) {
            boolean repeat = message.copiesAnOrder() && message.fields().resent() == Flag.Yes;
            venue.countIf(repeat, Case.FIX_RESENT);
            FixExecType refused = rejection.undecided ? FixExecType.Undecided : FixExecType.Refused;
            report(
                    session,
                    message.subject(),
                    repeat ? FixExecType.Status : refused,
                    true,
                    report -> report.refusal(Objects.requireNonNullElse(message.flaw(), rejection.reason)));
        }
    }

    /** For an outcome that has a report only if the request came by FIX. */
    void answered(Session session, FixExecType type, int count) {
        if (venue.fixMessage != null) {
            report(session, venue.fixMessage.subject(), type, true, report -> report.count(count));
        }
    }

    /** @param order null if it describes none */
    void report(
            Session session,
            Order order,
            FixExecType type,
            boolean outcome,
            Consumer<FixOrderReportEncoder> furtherFields) {
        if (!session.speaksFix) {
            return;
        }
        buffer.setMemory(0, buffer.capacity(), (byte) 0);
        FixOrderReportEncoder report = new FixOrderReportEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sequence(venue.sequence)
                .time(venue.nowNanos)
                .sinceLastReport(session.sinceLastReport)
                .reportNumber(++session.reports)
                .timeline(venue.timelineInReports())
                .accountId(session.account.id)
                .execType(type);
        new MessageHeaderEncoder().wrap(buffer, 0).version(venue.version);
        furtherFields.accept(report);
        if (order != null) {
            describe(order, report);
        }
        if (outcome && venue.fixMessage != null) {
            repeat(venue.fixMessage.fields(), report);
            if (venue.fixMessage.repeated() != null) {
                report.faultyTag(venue.fixMessage.repeated().faultyTag).count(1);
            }
        }
        session.sinceLastReport = 0;
        handler.onOutput(Channel.CLEARING, session.id, ++session.clearingMessages, buffer, 0, buffer.capacity());
    }

    private static void describe(Order order, FixOrderReportEncoder report) {
        report.orderId(order.id)
                .instrumentId((short) order.instrument.id)
                .side(order.side)
                .price(order.session == null ? 0 : order.price)
                .triggerPrice(order.waits() ? order.trigger : 0)
                .quantity(order.filled + order.open + order.cancelled)
                .openQuantity(order.open)
                .filledQuantity(order.filled)
                .filledValue(order.filledValue)
                .clOrdId(order.tag);
    }

    private static void repeat(FixRequestDecoder request, FixOrderReportEncoder report) {
        report.kind(request.kind()).code(request.code()).faultyTag(request.faultyTag());
        for (int index = 0; index < FixRequestDecoder.symbolLength(); index++) {
            report.symbol(index, request.symbol(index));
        }
        for (int index = 0; index < FixRequestDecoder.clOrdIdLength(); index++) {
            report.clOrdId(index, request.clOrdId(index)).origClOrdId(index, request.origClOrdId(index));
        }
    }
}
