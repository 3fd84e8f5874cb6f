package meridian.replica.poison;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HexFormat;
import java.util.Locale;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;

/** A record on which a core has thrown. */
public record FailedRecord(
        long sequence, long timeNanos, RecordKind kind, int writerId, String payloadHex, Throwable thrown) {
    private static final int SEQUENCERS = 0;

    public static String hexOf(DirectBuffer payload, int offset, int length) {
        byte[] bytes = new byte[length];
        payload.getBytes(offset, bytes);
        return HexFormat.of().formatHex(bytes);
    }

    String describe() {
        String what = switch (kind) {
            case TICK -> "a tick";
            case SERVICE -> writerId == SEQUENCERS ? "the start of a timeline" : "a record of node " + writerId;
            case REQUEST, LOGIN, LOGOUT -> "a " + kind.name().toLowerCase(Locale.ROOT) + " of session " + writerId;
        };
        return "record " + sequence + ", " + what + ", throws " + thrown;
    }

    String evidence() {
        StringWriter text = new StringWriter();
        text.append(describe() + "\ntime " + timeNanos + "\npayload " + payloadHex + "\n");
        thrown.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
