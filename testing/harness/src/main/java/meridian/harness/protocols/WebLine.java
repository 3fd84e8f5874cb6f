package meridian.harness.protocols;

import java.nio.charset.StandardCharsets;
import meridian.client.Decimals;
import meridian.client.keys.ApiKey;
import meridian.harness.web.Signer;
import meridian.platform.net.Link;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What REST and the WebSocket for orders have in common. Bytes are held as Latin-1 text, and only the few fields that matter are looked for. */
abstract class WebLine extends Line {
    static final String END_OF_HEAD = "\r\n\r\n";
    private static final String NO_SUCH_ORDER = "110001";

    final Signer signer;

    private String unread = "";

    WebLine(Room room, int trader) {
        super(room, trader);
        ApiKey key = WebServers.keyOf(sessionId);
        signer = new Signer(
                key.toString(), WebServers.masterKey(room.passwords()).secretOf(key));
    }

    /** Takes the message that begins there. Returns where the next begins, which is the same place if this one is not whole. */
    abstract int take(String bytes, int start);

    @Override
    public final void onFrame(Link from, DirectBuffer frame, int offset, int length) {
        byte[] piece = new byte[length];
        frame.getBytes(offset, piece);
        unread += new String(piece, StandardCharsets.ISO_8859_1);
        int start = 0;
        for (int next; !hasEnded() && start < unread.length() && (next = take(unread, start)) > start; ) {
            start = next;
        }
        unread = unread.substring(start);
    }

    final void write(String text) {
        sendSoon(new UnsafeBuffer(text.getBytes(StandardCharsets.ISO_8859_1)), 0, text.length());
    }

    static String operation(Instruction instruction) {
        return switch (instruction.kind()) {
            case ORDER -> "create";
            case CANCEL -> "cancel";
            case REPLACE -> "amend";
        };
    }

    final String fields(Instruction instruction) {
        int book = instruction.instrumentId();
        String name = "{\"category\":\"" + (room.market().isPerpetual(book) ? "linear" : "spot") + "\",\"symbol\":\""
                + room.market().symbol(book) + "\",\"orderLinkId\":\"" + instruction.order();
        if (instruction.kind() == Instruction.Kind.CANCEL) {
            return name + "\"}";
        }
        String amounts = name + "\",\"qty\":\"" + Decimals.format(instruction.quantity(), QUANTITY_DECIMALS)
                + "\",\"price\":\"" + Decimals.format(instruction.price(), PRICE_DECIMALS);
        if (instruction.kind() == Instruction.Kind.REPLACE) {
            return amounts + "\"}";
        }
        String life = switch (instruction.life()) {
            case ImmediateOrCancel -> "IOC";
            case FillOrKill -> "FOK";
            default -> "GTC";
        };
        return amounts + "\",\"side\":\"" + (instruction.side() == Side.Buy ? "Buy" : "Sell")
                + "\",\"orderType\":\"Limit\",\"timeInForce\":\"" + life + "\"}";
    }

    final void onAnswer(long id, String answer) {
        String code = field(answer, "\"retCode\":", ',');
        String[] orderId = field(answer, "\"orderId\":\"", '"').split("-", -1);
        if (!awaits(id)) {
            giveUp(answer);
        } else if (code.equals("0") && orderId.length > 1 && orderId[0].equals(Integer.toString(sessionId))) {
            onCarriedOut(id, Long.parseLong(orderId[1]));
        } else if (code.equals(NO_SUCH_ORDER)) {
            onRejected(id, RejectReason.UnknownOrder.name());
        } else if (answer.contains("has not carried it out")) {
            onNotCarriedOut(id);
        } else {
            onRejected(id, code.isEmpty() ? answer : field(answer, "\"retMsg\":\"", '"'));
        }
    }

    /** Empty if it is not there. */
    static String field(String text, String before, char after) {
        int start = text.indexOf(before) + before.length();
        return start < before.length() ? "" : text.substring(start, Math.max(start, text.indexOf(after, start)));
    }
}
