package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import meridian.history.sql.Database;
import meridian.platform.Keys;
import meridian.platform.net.ClientNetwork;

/**
 * @param venue how this process logs in, like any other client
 * @param identity the certificate and key for HTTPS; empty for plain HTTP
 */
public record WebSettings(
        InetSocketAddress address,
        Optional<Keys.Identity> identity,
        Login venue,
        Database history,
        long clusterId,
        int threads,
        int requestsPerSecond,
        int connectionsPerAddress) {
    public record Login(
            Supplier<ClientNetwork> networks,
            List<InetSocketAddress> feeds,
            List<InetSocketAddress> queries,
            int sessionId,
            String password) {
        @Override
        public String toString() {
            return "session " + sessionId;
        }
    }
}
