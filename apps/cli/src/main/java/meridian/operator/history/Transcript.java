package meridian.operator.history;

import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.NodeActionDecoder;
import org.agrona.DirectBuffer;

/** Prints records, and under each the output that it caused. */
public final class Transcript implements RecordHandler, OutputHandler {
    private final PrintWriter out;
    private final Set<List<?>> actionsShown = new HashSet<>();

    public Transcript(PrintWriter out) {
        this.out = out;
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
        String who = switch (kind) {
            case REQUEST, LOGIN -> "session " + writerId;
            case LOGOUT -> "session " + writerId + " logs out";
            case SERVICE -> "node " + writerId;
            case TICK -> "tick";
        };
        String what = "";
        if (kind == RecordKind.TICK && length > 0) {
            what = "  no majority of clocks has set venue time";
        } else if (length > 0) {
            what = "  "
                    + (kind == RecordKind.REQUEST
                            ? MessageText.describeRequest(payload, offset, length)
                            : MessageText.describe(payload, offset, length));
        }
        out.println(sequence + "  " + Instant.EPOCH.plusNanos(timeNanos) + "  " + who + what);
    }

    /** Shows each action once. A node that crashes before it hears of the commit sends the very same bytes again. */
    public void onRecordIfAction(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (kind == RecordKind.SERVICE
                && length >= Envelope.HEADER_BYTES
                && Envelope.templateId(payload, offset) == NodeActionDecoder.TEMPLATE_ID) {
            byte[] action = new byte[length];
            payload.getBytes(offset, action);
            if (actionsShown.add(List.of(writerId, ByteBuffer.wrap(action)))) {
                onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            }
        }
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        String stream = switch (channel) {
            case RESPONSE -> "to session ";
            case FEED -> "feed of instrument ";
            case CLEARING -> "to clearing session ";
        };
        out.println("    " + stream + key + " #" + number + "  "
                + withoutStamp(MessageText.describe(message, offset, length)));
    }

    /** Number and time are on the record's line already. */
    static String withoutStamp(String output) {
        return output.replaceFirst(" sequence=\\d+ time=\\d+", "");
    }
}
