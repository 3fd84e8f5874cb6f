package meridian.platform.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import meridian.platform.Keys;
import meridian.platform.config.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whom the venue's own clients trust, such as its commands and the web server. Like a node, they follow the authorities and the list of revoked keys. */
final class ToolKeys implements Supplier<Trust> {
    private static final Logger LOG = LoggerFactory.getLogger(ToolKeys.class);
    private static final long READ_EVERY_NANOS = MILLISECONDS.toNanos(500);

    private record ToolTrust(SslContext connecting, List<X509Certificate> authorities, Set<BigInteger> revoked)
            implements Trust {
        @Override
        public void requireUnrevoked(X509Certificate server) throws CertificateException {
            if (revoked.contains(server.getSerialNumber())) {
                throw new CertificateException(
                        "the key of " + server.getSubjectX500Principal().getName() + " is revoked");
            }
        }

        @Override
        public boolean trustsSignerOf(X509Certificate server) {
            return KeyRing.isFrom(authorities, server);
        }
    }

    private final Keys keys;

    /** It only grows, so a list that is lost, or read while it is being copied, lets nobody back in. */
    private final Set<BigInteger> revoked = new HashSet<>();

    private volatile ToolTrust trust;
    private volatile long readNanos = System.nanoTime();
    private boolean unreadable;

    ToolKeys(Keys keys) {
        this.keys = keys;
        List<X509Certificate> authorities = readAuthorities();
        try {
            revoked.addAll(keys.revoked());
        } catch (IOException e) {
            throw new ConfigException("cannot read " + keys.revocations() + " (" + e + "); copy it to this machine");
        }
        trust = trusting(authorities);
    }

    @Override
    public Trust get() {
        if (System.nanoTime() - readNanos >= READ_EVERY_NANOS) {
            readAgain();
        }
        return trust;
    }

    private synchronized void readAgain() {
        readNanos = System.nanoTime();
        try {
            if (revoked.addAll(keys.revoked())) {
                trust = new ToolTrust(trust.connecting(), trust.authorities(), Set.copyOf(revoked));
            }
            List<X509Certificate> authorities = readAuthorities();
            if (!authorities.equals(trust.authorities())) {
                trust = trusting(authorities);
            }
            unreadable = false;
        } catch (IOException | IllegalArgumentException | ConfigException e) {
            if (!unreadable) {
                LOG.warn("the earlier authorities and list of revoked keys stay in use: {}", e.toString());
            }
            unreadable = true;
        }
    }

    private List<X509Certificate> readAuthorities() {
        return KeyRing.authorities(keys.nodeAuthority().certificate());
    }

    private ToolTrust trusting(List<X509Certificate> authorities) {
        return new ToolTrust(Tls.forClients(Tls.client().trustManager(authorities)), authorities, Set.copyOf(revoked));
    }
}
