package meridian.client.connection;

import java.util.function.Consumer;
import meridian.platform.net.Link;
import meridian.platform.net.Wire;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;

/** Asks one front end whether it is available, by a heartbeat in place of a login. */
interface Probe {
    enum Answer {
        AVAILABLE,
        UNAVAILABLE,
        OTHER
    }

    static Probe of(Wire wire, Consumer<Answer> listener) {
        return wire == Wire.SOUP ? new InSoup(listener) : new InFix(listener);
    }

    void ask(Link link);

    void read(DirectBuffer frame, int offset, int length);

    record InSoup(Consumer<Answer> listener) implements Probe {
        private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);

        @Override
        public void ask(Link link) {
            link.send(HEARTBEAT, 0, HEARTBEAT.capacity());
        }

        @Override
        public void read(DirectBuffer packet, int offset, int length) {
            if (length > 0 && packet.getByte(offset) == Soup.DEBUG) {
                switch (Notice.decode(packet, offset, length).code()) {
                    case AVAILABLE -> listener.accept(Answer.AVAILABLE);
                    case UNAVAILABLE -> listener.accept(Answer.UNAVAILABLE);
                    case ZONE, NEIGHBOURS, OTHER -> {} // The answer is still to come.
                    default -> listener.accept(Answer.OTHER);
                }
            }
        }
    }

    /** The front end closes the connection after its answer. */
    final class InFix implements Probe {
        private final Consumer<Answer> listener;
        private final FixReader reader;

        InFix(Consumer<Answer> listener) {
            this.listener = listener;
            reader = new FixReader(refusal -> listener.accept(
                    switch (refusal.has(Tag.TEXT) ? refusal.text(Tag.TEXT) : "") {
                        case "available" -> Answer.AVAILABLE;
                        case "unavailable" -> Answer.UNAVAILABLE;
                        default -> Answer.OTHER;
                    }));
        }

        @Override
        public void ask(Link link) {
            FixWriter heartbeat = new FixWriter(Fix.VENUE, Fix.VENUE).begin(Fix.HEARTBEAT, 1, 0);
            link.send(heartbeat.finish(), heartbeat.offset(), heartbeat.length());
        }

        @Override
        public void read(DirectBuffer bytes, int offset, int length) {
            try {
                reader.read(bytes, offset, length);
            } catch (FixFormatException garbled) {
                listener.accept(Answer.OTHER);
            }
        }
    }
}
