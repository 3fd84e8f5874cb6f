package meridian.platform.net;

import java.net.InetSocketAddress;

/** A client was asked to send its password to another machine without TLS. Nothing has been sent. */
public final class InsecureConnectionException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    InsecureConnectionException(InetSocketAddress server) {
        super(server.getHostString() + " is beyond loopback, so without TLS anybody on the way could read the password."
                + " Connect with TLS, or set " + Tls.INSECURE_VARIABLE + "=1 if you trust the network");
    }
}
