package meridian.harness.protocols;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.harness.watch.Findings;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.reference.check.Evidence;
import meridian.reference.check.TwoSeconds;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** Holds what the traders of the web and FIX sent and were told against the sequence and the model. It is fed on the checker's thread. */
public final class AnswerCheck implements RecordHandler, OutputHandler {
    private static final class Expected {
        final Queue<Long> awaitingOutcomes = new ArrayDeque<>(2);
        final LongArrayList facts = new LongArrayList(0, AnswerLog.NO_FACT);
        int matched;
        boolean isJudged;
    }

    private final Split split;
    private final List<Expected> byTrader;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    public AnswerCheck(Split split) {
        this.split = split;
        byTrader = Stream.generate(Expected::new).limit(split.traders()).toList();
    }

    /** Null for a session of the binary protocol. */
    private Expected of(int sessionId) {
        int trader = split.traderOf(sessionId);
        return trader >= 0 && trader < byTrader.size() ? byTrader.get(trader) : null;
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (kind == RecordKind.REQUEST && of(writerId) != null) {
            of(writerId)
                    .awaitingOutcomes
                    .add(digest(payload, offset, offset + Envelope.cargoOffset(payload, offset, length)));
        }
    }

    /** Any request that no such trader makes gets a digest that matches none. */
    private long digest(DirectBuffer bytes, int offset, int cargo) {
        switch (Envelope.templateId(bytes, cargo)) {
            case ExtendedOrderDecoder.TEMPLATE_ID -> {
                var order = new ExtendedOrderDecoder().wrapAndApplyHeader(bytes, cargo, header);
                return Facts.ofOrder(
                        number(order.tag()),
                        order.instrumentId(),
                        order.side(),
                        order.timeInForce(),
                        order.price(),
                        order.quantity());
            }
            case CancelAccountOrderDecoder.TEMPLATE_ID -> {
                var cancel = new CancelAccountOrderDecoder().wrapAndApplyHeader(bytes, cargo, header);
                return Facts.ofChange(number(cancel.tag()), cancel.instrumentId(), 0, 0);
            }
            case ReplaceAccountOrderDecoder.TEMPLATE_ID -> {
                var replace = new ReplaceAccountOrderDecoder().wrapAndApplyHeader(bytes, cargo, header);
                return Facts.ofChange(
                        number(replace.tag()), replace.instrumentId(), replace.price(), replace.quantity());
            }

            case ReplaceStopDecoder.TEMPLATE_ID -> {
                var replace = new ReplaceStopDecoder().wrapAndApplyHeader(bytes, cargo, header);
                return changeByFix(bytes, offset, replace.price(), replace.quantity());
            }
            default -> {
                return changeByFix(bytes, offset, 0, 0);
            }
        }
    }

    private long changeByFix(DirectBuffer bytes, int offset, long price, long quantity) {
        if (Envelope.templateId(bytes, offset) != FixRequestDecoder.TEMPLATE_ID) {
            return 0;
        }
        var request = new FixRequestDecoder().wrapAndApplyHeader(bytes, offset, header);
        return Facts.ofChange(number(request.origClOrdId()), request.instrumentId(), price, quantity);
    }

    private static long number(String tag) {
        return !tag.isEmpty() && tag.length() < 19 && tag.chars().allMatch(Character::isDigit)
                ? Long.parseLong(tag)
                : -1;
    }

    @Override
    public void onOutput(Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
        Expected expected = channel == Channel.RESPONSE ? of(sessionId) : null;
        if (expected == null) {
            return;
        }
        boolean isFix = split.protocolOf(split.traderOf(sessionId)) == Protocol.FIX;
        Response response = Responses.decode(number, message, offset);
        if (Envelope.outcomeId(message, offset) != 0) {
            long request = expected.awaitingOutcomes.remove();
            if (!(response instanceof Response.Rejected rejection)) {
                expected.facts.addLong(Facts.carriedOut(request, numberOfNewOrder(response, isFix)));
            } else if (!Facts.isShed(rejection.reason())) {
                expected.facts.addLong(Facts.rejected(request, rejection.reason()));
            }
        } else if (isFix && response instanceof Response.OrderFilled fill) {
            expected.facts.addLong(Facts.fill(fill.executionId(), fill.price(), fill.quantity()));
        }
    }

    /** 0 for a cancel or a replace. */
    private static long numberOfNewOrder(Response outcome, boolean isFix) {
        if (outcome instanceof Response.OrderAccepted order) {
            return isFix ? order.sequence() : order.orderRef();
        }
        return 0;
    }

    /** Call it once, when the model has had the whole sequence. */
    public void judge(List<Path> recordings, List<Evidence.Outage> outages, Findings findings) throws IOException {
        for (Path recording : recordings) {
            AnswerLog.read(recording, (trader, fact, sentNanos, answeredNanos) -> {
                if (answeredNanos > TwoSeconds.end(sentNanos, outages)) {
                    findings.addOneOfMany(
                            Findings.Kind.LATE_ANSWER,
                            name(trader) + " waited " + (answeredNanos - sentNanos) / 1_000_000 + " ms");
                }
                if (fact == AnswerLog.BROKE_OFF) {
                    byTrader.get(trader).isJudged = true;
                } else if (fact != AnswerLog.NO_FACT) {
                    match(trader, fact, findings);
                }
            });
        }
        for (int trader = 0; trader < byTrader.size(); trader++) {
            Expected expected = byTrader.get(trader);
            // Its last request's answer came behind every earlier fill. Liquidations may make later ones.
            if (!expected.isJudged
                    && !expected.facts.stream().skip(expected.matched).allMatch(Facts::isFill)) {
                findings.addOneOfMany(
                        Findings.Kind.WRONG_ANSWER,
                        name(trader) + " has an outcome in the sequence that it was never told");
            }
        }
    }

    private void match(int trader, long fact, Findings findings) {
        Expected expected = byTrader.get(trader);
        if (!expected.isJudged
                && (expected.matched == expected.facts.size() || expected.facts.getLong(expected.matched) != fact)) {
            expected.isJudged = true;
            findings.addOneOfMany(
                    Findings.Kind.WRONG_ANSWER,
                    name(trader) + " and the model differ after " + expected.matched + " outcomes and fills");
        }
        expected.matched += expected.isJudged ? 0 : 1;
    }

    private String name(int trader) {
        return "session " + split.sessionId(trader) + " ("
                + split.protocolOf(trader).label() + ")";
    }
}
