package meridian.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Any message of the schema, for people. It is slow, and never shows a credential. */
public final class MessageText {
    private static final Pattern DECLARATION = Pattern.compile("<sbe:message name=\"(\\w+)\" id=\"(\\d+)\"");
    private static final Pattern CODEC_DETAILS = Pattern.compile("^.*?\\):");
    private static final Pattern CREDENTIAL = Pattern.compile("credential=\\[.*?]");
    private static final Map<Integer, String> NAMES = readNames();

    private MessageText() {}

    public static String nameOf(DirectBuffer message, int offset) {
        int templateId = Envelope.templateId(message, offset);
        return NAMES.getOrDefault(templateId, "Template" + templateId);
    }

    /** As {@code Name field=value field=value}. Fields that a short message lacks show as 0. */
    public static String describe(DirectBuffer message, int offset, int length) {
        if (length < Envelope.HEADER_BYTES || !NAMES.containsKey(Envelope.templateId(message, offset))) {
            return length + " bytes that are no known message";
        }
        String name = nameOf(message, offset);
        MessageDecoderFlyweight decoder = decoderFor(name);
        UnsafeBuffer block = new UnsafeBuffer(new byte[Math.max(length, decoder.sbeBlockLength()) + Long.BYTES]);
        block.putBytes(0, message, offset + Envelope.HEADER_BYTES, length - Envelope.HEADER_BYTES);
        decoder.wrap(block, 0, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        String fields = CODEC_DETAILS.matcher(decoder.toString()).replaceFirst("");
        return name + " "
                + printable(CREDENTIAL
                        .matcher(fields)
                        .replaceAll("credential=hidden")
                        .replace('|', ' '));
    }

    /** The same for bytes that a session chose, which must not pass for a node's message or the venue's. */
    public static String describeRequest(DirectBuffer message, int offset, int length) {
        return length >= Envelope.HEADER_BYTES && Envelope.templateId(message, offset) >= LoginDecoder.TEMPLATE_ID
                ? length + " bytes that are no known request"
                : describe(message, offset, length);
    }

    /** A sender's text must neither begin a line of its own nor steer the reader's terminal. */
    private static String printable(String text) {
        StringBuilder shown = new StringBuilder();
        text.chars()
                .forEach(each -> shown.append(
                        each >= ' ' && each <= '~' ? Character.toString(each) : "\\x%02x".formatted(each & 0xff)));
        return shown.toString();
    }

    private static MessageDecoderFlyweight decoderFor(String name) {
        try {
            Class<?> type = Class.forName(MessageHeaderDecoder.class.getPackageName() + "." + name + "Decoder");
            return (MessageDecoderFlyweight) type.getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the schema and its codecs disagree about " + name, e);
        }
    }

    private static Map<Integer, String> readNames() {
        try (InputStream schema = MessageText.class.getResourceAsStream("/meridian.xml")) {
            return DECLARATION
                    .matcher(new String(schema.readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .collect(Collectors.toMap(found -> Integer.valueOf(found.group(2)), found -> found.group(1)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
