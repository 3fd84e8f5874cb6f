package meridian.platform.net;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;

/** What one end's keys say at one moment. It never changes: renewed or revoked keys make a new one. */
interface Trust {
    SslContext connecting();

    /** A client has no ports. */
    default SslContext accepting(Wire wire) {
        throw new UnsupportedOperationException("these keys cannot serve");
    }

    /**
     * Returns the ID of the node at the other end of a link between nodes.
     *
     * @param port the address that was dialled, as the cluster file gave it
     * @param calls whether the other end did the dialling
     * @throws CertificateException if that key has no business there
     */
    default int identify(X509Certificate peer, InetSocketAddress port, boolean calls) throws CertificateException {
        return Link.UNPROVEN;
    }

    /** A trader has no list of revoked keys. */
    default void requireUnrevoked(X509Certificate server) throws CertificateException {}

    /** The handshake checked the signature, but perhaps against an authority that has been retired since. */
    default boolean trustsSignerOf(X509Certificate peer) {
        return true;
    }
}
