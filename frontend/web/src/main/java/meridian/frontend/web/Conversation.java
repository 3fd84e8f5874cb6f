package meridian.frontend.web;

import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.List;

/** One WebSocket, on its server's thread. */
abstract class Conversation {
    private static final short TRY_AGAIN_LATER = 1013;
    private static final int MOST_REASON_CHARS = 120;

    final Caller caller;

    private final ServerWebSocket socket;
    private boolean isClosing;

    Conversation(ServerWebSocket socket, Caller caller, int mostUnsentBytes) {
        this.socket = socket;
        this.caller = caller;
        socket.setWriteQueueMaxSize(mostUnsentBytes);
    }

    abstract void answer(String text);

    abstract void onClosed();

    /** Whose allowance pays for its next message. */
    Caller payer() {
        return caller;
    }

    final void onText(String text) {
        if (isClosing) {
            return;
        }
        try {
            payer().admit();
        } catch (Refusal flood) {
            close(flood.getMessage());
            return;
        }
        answer(text);
    }

    final void send(String message) {
        if (isClosing || socket.isClosed()) {
            return;
        }
        if (socket.writeQueueFull()) {
            close("you read too slowly");
        } else {
            socket.writeTextMessage(message);
        }
    }

    final void close(String reason) {
        if (!isClosing) {
            isClosing = true;
            socket.close(TRY_AGAIN_LATER, reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS)));
        }
    }

    static List<String> topicsOf(JsonObject request) {
        if (!(request.getValue("args") instanceof JsonArray names)) {
            throw Refusal.badParameter("args must be a list of topics");
        }
        return names.stream().map(String::valueOf).distinct().toList();
    }
}
