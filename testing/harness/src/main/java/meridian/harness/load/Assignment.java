package meridian.harness.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.harness.traffic.Passwords;
import meridian.harness.traffic.Share;
import meridian.harness.workload.Workload;
import meridian.platform.NodeRole;
import meridian.platform.net.Tls;

/**
 * All that a load process needs to know.
 *
 * @param share of that part
 * @param schedules how many the traders' traffic is drawn as
 * @param recording where to record; null for a process on another machine, which sends its recording at the end
 * @param venueCertificate the authority to trust, in PEM; null for plain TCP
 */
record Assignment(
        Workload workload,
        Passwords passwords,
        Map<NodeRole, List<Address>> services,
        List<Address> webServers,
        Part part,
        Share share,
        int schedules,
        String recording,
        String venueCertificate) {

    enum Part {
        TRADERS,
        SUBSCRIBERS,
        AUDIENCE,
        PROTOCOLS
    }

    record Address(String host, int port) {}

    Tls tls() throws IOException {
        if (venueCertificate == null) {
            return Tls.NONE;
        }
        Path file = Files.writeString(Files.createTempFile("meridian-", ".pem"), venueCertificate);
        try {
            return Tls.trusting(file);
        } finally {
            Files.delete(file);
        }
    }

    InetSocketAddress webServer(int turn) {
        Address server = webServers.get(turn % webServers.size());
        return new InetSocketAddress(server.host(), server.port());
    }

    /** Starting at the given place, so that subscribers can spread themselves evenly. */
    List<InetSocketAddress> addresses(NodeRole role, int first) {
        List<Address> nodes = services.get(role);
        return IntStream.range(0, nodes.size())
                .mapToObj(place -> nodes.get((first + place) % nodes.size()))
                .map(node -> new InetSocketAddress(node.host(), node.port()))
                .toList();
    }
}
