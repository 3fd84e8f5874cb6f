package meridian.operator.history;

import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.core.Core;
import meridian.core.view.ControlView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Runs real traffic through the rules that it met and through candidate rules, and compares what traders would hear. */
public final class Rehearsal {
    private static final int EXAMPLES_OF_EACH = 2;

    /** One side's responses to the current record. */
    private static final class Responses implements OutputHandler {
        private final List<ByteBuffer> messages = new ArrayList<>();

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            if (channel != Channel.RESPONSE) {
                return;
            }
            byte[] bytes = new byte[length + Integer.BYTES];
            UnsafeBuffer copy = new UnsafeBuffer(bytes);
            copy.putBytes(0, message, offset, length);
            copy.putInt(length, key);
            if (Envelope.templateId(message, offset) == OrderFilledDecoder.TEMPLATE_ID) {
                // One execution more or less would otherwise make every later fill look different.
                copy.putLong(Envelope.HEADER_BYTES + OrderFilledDecoder.executionIdEncodingOffset(), 0);
            }
            messages.add(ByteBuffer.wrap(bytes));
        }

        String outcome() {
            return messages.stream()
                    .map(UnsafeBuffer::new)
                    .filter(message -> Envelope.outcomeId(message, 0) != 0)
                    .map(Responses::kindOf)
                    .findFirst()
                    .orElse("no outcome");
        }

        private static String kindOf(UnsafeBuffer outcome) {
            MessageHeaderDecoder header = new MessageHeaderDecoder();
            return MessageText.nameOf(outcome, 0)
                    + switch (Envelope.templateId(outcome, 0)) {
                        case RejectedDecoder.TEMPLATE_ID ->
                            " ("
                                    + new RejectedDecoder()
                                            .wrapAndApplyHeader(outcome, 0, header)
                                            .reason() + ")";
                        case OrderReplacedDecoder.TEMPLATE_ID ->
                            new OrderReplacedDecoder()
                                                    .wrapAndApplyHeader(outcome, 0, header)
                                                    .keptPlace()
                                            == Flag.Yes
                                    ? " (kept its place)"
                                    : "";
                        default -> "";
                    };
        }

        void print(String side, PrintWriter out) {
            messages.stream().map(UnsafeBuffer::new).forEach(message -> {
                int length = message.capacity() - Integer.BYTES;
                out.printf(
                        "  %-9s to session %d  %s%n",
                        side,
                        message.getInt(length),
                        Transcript.withoutStamp(MessageText.describe(message, 0, length)));
            });
        }
    }

    private final Responses actual = new Responses();
    private final Responses candidate = new Responses();
    private final Map<String, Long> changes = new TreeMap<>();

    /** Prints the first examples of each kind of change, and returns how many records met each kind. */
    public Map<String, Long> run(Past past, int rules, long from, long to, PrintWriter out) {
        Core actualCore = past.coreAt(from - 1, actual);
        Core candidateCore = past.coreAt(from - 1, candidate);
        Transcript transcript = new Transcript(out);
        past.read(from, to, (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            ControlView control = candidateCore.control();
            if (control.started()
                    && (sequence == from || control.rules() != rules || control.lastSwitchSequence() == sequence - 1)) {
                // The candidate stays in force through any Genesis or Activate in the traffic itself.
                candidateCore.forceRules(rules);
            }
            actual.messages.clear();
            candidate.messages.clear();
            actualCore.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            candidateCore.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (!actual.messages.equals(candidate.messages)
                    && changes.merge(kindOfChange(), 1L, Long::sum) <= EXAMPLES_OF_EACH) {
                transcript.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
                actual.print("was", out);
                candidate.print("would be", out);
            }
        });
        return changes;
    }

    private String kindOfChange() {
        return actual.outcome().equals(candidate.outcome())
                ? actual.outcome() + ", with other fills or cancellations"
                : actual.outcome() + " becomes " + candidate.outcome();
    }
}
