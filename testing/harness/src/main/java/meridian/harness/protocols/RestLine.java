package meridian.harness.protocols;

import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import meridian.platform.net.Link;

/** Signed requests on one HTTP connection. None waits for the answer before it, so the load stays an open loop. */
final class RestLine extends WebLine {
    private static final long HEARTBEAT = 0;

    private final Queue<Long> asked = new ArrayDeque<>(2);

    RestLine(Room room, int trader) {
        super(room, trader);
    }

    @Override
    public void onOpen(Link opened) {
        onReady();
    }

    @Override
    void write(Instruction instruction) {
        asked.add(instruction.id());
        write(signer.postText("/v5/order/" + operation(instruction), fields(instruction)));
    }

    @Override
    void writeHeartbeat() {
        asked.add(HEARTBEAT);
        write("GET /v5/market/time HTTP/1.1\r\nHost: venue" + END_OF_HEAD);
    }

    @Override
    int take(String bytes, int start) {
        int body = bytes.indexOf(END_OF_HEAD, start) + END_OF_HEAD.length();
        if (body < END_OF_HEAD.length()) {
            return start;
        }
        int end = body
                + Integer.parseInt(
                        field(bytes.substring(start, body).toLowerCase(Locale.ROOT), "content-length: ", '\r'));
        if (end > bytes.length()) {
            return start;
        }
        long id = asked.remove();
        if (id != HEARTBEAT) {
            onAnswer(id, bytes.substring(body, end));
        }
        return end;
    }
}
