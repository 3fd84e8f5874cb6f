package meridian.protocol.soup;

/** The peer's fault, and fit to be shown to it: the message never quotes the packet, which may hold a password. */
public final class MalformedPacketException extends Exception {
    public MalformedPacketException(String message) {
        super(message, null, false, false);
    }
}
