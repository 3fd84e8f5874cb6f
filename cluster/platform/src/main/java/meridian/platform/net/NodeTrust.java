package meridian.platform.net;

import io.netty.handler.ssl.SslContext;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import javax.security.auth.x500.X500Principal;
import meridian.platform.NodeConfig;

/**
 * A certificate says only which node its holder is. What that node may do is for the cluster file to say.
 *
 * @param members by the subjects of their certificates, each with the port that this node dials for it
 */
record NodeTrust(
        NodeConfig self,
        KeyRing ring,
        Set<BigInteger> revoked,
        Map<X500Principal, NodeConfig> members,
        Consumer<String> onRefusal)
        implements Trust {

    @Override
    public SslContext connecting() {
        return ring.connecting();
    }

    @Override
    public SslContext accepting(Wire wire) {
        return wire == Wire.PEER ? ring.acceptingPeers() : ring.acceptingClients();
    }

    @Override
    public int identify(X509Certificate certificate, InetSocketAddress port, boolean calls)
            throws CertificateException {
        NodeConfig peer = members.get(certificate.getSubjectX500Principal());
        requireUnrevoked(certificate);
        if (peer == null) {
            throw refusal(certificate, "is not in this node's cluster file");
        }
        if (calls ? !PortRights.mayCall(peer, self, port) : !PortRights.mayAnswer(peer, port)) {
            throw refusal(certificate, "has no right to " + (calls ? "call" : "answer") + " at port " + port.getPort());
        }
        return peer.id();
    }

    @Override
    public void requireUnrevoked(X509Certificate certificate) throws CertificateException {
        if (revoked.contains(certificate.getSerialNumber())) {
            throw refusal(certificate, "is revoked");
        }
    }

    @Override
    public boolean trustsSignerOf(X509Certificate peer) {
        return KeyRing.isFrom(ring.nodeAuthorities(), peer);
    }

    private CertificateException refusal(X509Certificate certificate, String why) {
        String reason = "the key of " + certificate.getSubjectX500Principal().getName() + " " + why;
        onRefusal.accept(reason);
        return new CertificateException(reason);
    }
}
