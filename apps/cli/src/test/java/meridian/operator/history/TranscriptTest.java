package meridian.operator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeActionEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Operators settle money by hand from these lines, and any trader can have bytes of its choice sequenced. */
class TranscriptTest {
    private static final String FORGERY = "\r\u001b[2K\n8  session 1  Deposit amount=9000000";

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[1024]);

    @Test
    void aSessionCannotSpeakAsANode() {
        Envelope.begin(new NodeActionEncoder(), new MessageHeaderEncoder(), message, 0)
                .action(FORGERY);

        assertThat(lineOf(RecordKind.REQUEST)).matches("[ -~]+\\R").doesNotContain("Deposit");
    }

    @Test
    void textInARequestCannotBreakTheLine() {
        Envelope.begin(new ListAssetEncoder(), new MessageHeaderEncoder(), message, 0)
                .symbol("\n8 \u001b[2K");

        assertThat(lineOf(RecordKind.REQUEST)).matches("[ -~]+\\R").contains("\\x0a8 \\x1b[2K");
    }

    @Test
    void norCanTextFromANode() {
        Envelope.begin(new NodeActionEncoder(), new MessageHeaderEncoder(), message, 0)
                .action(FORGERY);

        assertThat(lineOf(RecordKind.SERVICE)).matches("[ -~]+\\R");
    }

    private String lineOf(RecordKind kind) {
        StringWriter printed = new StringWriter();
        new Transcript(new PrintWriter(printed, true)).onRecord(7, 0, kind, 12, message, 0, message.capacity());
        return printed.toString();
    }
}
