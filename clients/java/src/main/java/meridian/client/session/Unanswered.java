package meridian.client.session;

import java.util.function.Consumer;
import meridian.protocol.soup.Closes;

/** A session's requests without an outcome, oldest first. Only the window is on the wire; the rest is the backlog. */
final class Unanswered {
    /** Just over the most that a gateway takes at once. More would only have to be sent again after each move. */
    static final int WINDOW = 32_768;

    private final Closes closes = new Closes();

    private Request oldest;
    private Request newest;
    private Request firstInBacklog;
    private int size;

    int size() {
        return size;
    }

    Closes closes() {
        return closes;
    }

    int backlog() {
        return Math.max(0, size - WINDOW);
    }

    /** Null if there is none. */
    Request oldest() {
        return oldest;
    }

    /** Returns whether it fits the window. */
    boolean add(Request request) {
        if (size == 0) {
            oldest = request;
        } else {
            newest.next = request;
        }
        newest = request;
        closes.add(request.packet, 1, request.packetBytes - 1);
        if (size == WINDOW) {
            firstInBacklog = request;
        }
        return ++size <= WINDOW;
    }

    /** Returns the request that takes its room in the window, or null. */
    Request removeOldest() {
        size--;
        closes.remove(oldest.packet, 1, oldest.packetBytes - 1);
        oldest = oldest.next;
        Request admitted = firstInBacklog;
        if (admitted != null) {
            firstInBacklog = admitted.next;
        }
        return admitted;
    }

    void forEach(Consumer<Request> action) {
        for (Request request = oldest; request != null; request = request.next) {
            action.accept(request);
        }
    }

    void forEachInWindow(Consumer<Request> action) {
        for (Request request = oldest; request != firstInBacklog; request = request.next) {
            action.accept(request);
        }
    }
}
