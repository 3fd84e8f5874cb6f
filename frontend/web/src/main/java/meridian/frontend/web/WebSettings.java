package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.keys.MasterKey;
import meridian.history.sql.Database;
import meridian.platform.Keys;
import meridian.platform.net.NettyClientNetwork;

/**
 * @param venue how this process logs in, like any other client
 * @param identity the certificate and key for HTTPS; empty for plain HTTP
 * @param masterKey empty for a server of public market data alone
 */
public record WebSettings(
        InetSocketAddress address,
        Optional<Keys.Identity> identity,
        Login venue,
        Optional<MasterKey> masterKey,
        Database history,
        long clusterId,
        int threads,
        int requestsPerSecond,
        int ordersPerSecond,
        int connectionsPerAddress,
        Proxies proxies) {
    public record Login(
            Supplier<NettyClientNetwork> networks,
            List<InetSocketAddress> orders,
            List<InetSocketAddress> feeds,
            List<InetSocketAddress> queries,
            int sessionId,
            String password) {
        /** The ports for market data answer queries too, even while no risk replica runs, but far fewer. */
        List<InetSocketAddress> queriesAndFeeds() {
            return Stream.concat(queries.stream(), feeds.stream()).toList();
        }

        @Override
        public String toString() {
            return "session " + sessionId;
        }
    }
}
