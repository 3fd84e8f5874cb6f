package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;

/**
 * What the role's other front ends say of themselves, while this thread has doubts. It scouts them at their clients' addresses, on
 * behalf of the clients that cannot. Each question has a connection of its own.
 */
final class OtherFrontEnds {
    private static final long ASK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Long enough for a connection and an answer over links as slow as those that cause the doubts. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(4);

    private enum Answer {
        NONE,
        AVAILABLE,
        UNAVAILABLE,
        CLOSED
    }

    private final Network network;
    private final Wire wire;
    private final DirectBuffer question;
    private final List<Scout> scouts;

    OtherFrontEnds(ClientPort port, Network network, DirectBuffer question) {
        this.network = network;
        this.wire = port.wire;
        this.question = question;
        scouts = port.node.site().nodes(port.role).stream()
                .filter(other -> other.id() != port.node.config().id())
                .map(other -> new Scout(other.serviceAddress(port.role)))
                .toList();
    }

    void poll(long nowNanos, boolean inDoubt) {
        for (int index = 0; index < scouts.size(); index++) {
            if (inDoubt) {
                scouts.get(index).ask(nowNanos);
            } else {
                scouts.get(index).forget();
            }
        }
    }

    /** Clients may reach one that this front end cannot. If it reaches none at all, the fault is most likely its own. */
    boolean oneMayBeBetter() {
        boolean reachesOne = scouts.isEmpty();
        for (int index = 0; index < scouts.size(); index++) {
            Answer answer = scouts.get(index).answer;
            if (answer == Answer.NONE || answer == Answer.AVAILABLE) {
                return true;
            }
            reachesOne |= answer == Answer.UNAVAILABLE;
        }
        return !reachesOne;
    }

    void close() {
        scouts.forEach(Scout::forget);
    }

    private final class Scout implements LinkHandler {
        private final InetSocketAddress address;
        private Answer answer = Answer.NONE;
        private Link link;
        private boolean hasAsked;
        private long askedAtNanos;

        Scout(InetSocketAddress address) {
            this.address = address;
        }

        void ask(long nowNanos) {
            if (link != null && nowNanos - askedAtNanos > PATIENCE_NANOS) {
                forget();
            }
            if (link == null && (!hasAsked || nowNanos - askedAtNanos >= ASK_INTERVAL_NANOS)) {
                hasAsked = true;
                askedAtNanos = nowNanos;
                link = network.connect(address, wire, this);
            }
        }

        void forget() {
            end(link, Answer.NONE);
        }

        @Override
        public void onOpen(Link opened) {
            opened.send(question, 0, question.capacity());
            opened.flush();
        }

        /** Both protocols answer in these words. */
        @Override
        public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
            boolean unavailable =
                    frame.getStringWithoutLengthAscii(offset, length).contains("unavailable");
            end(from, unavailable ? Answer.UNAVAILABLE : Answer.AVAILABLE);
        }

        @Override
        public void onClose(Link closed, String reason) {
            end(closed, Answer.CLOSED);
        }

        private void end(Link ended, Answer found) {
            if (ended == link) {
                answer = found;
                link = null;
                if (ended != null) {
                    ended.close();
                }
            }
        }
    }
}
