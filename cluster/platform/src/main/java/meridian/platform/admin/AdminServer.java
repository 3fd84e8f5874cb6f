package meridian.platform.admin;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import meridian.platform.ClusterConfig;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.admin.Routes.Lane;
import meridian.platform.net.Newcomers;
import meridian.platform.net.NodeKeys;
import meridian.platform.net.RequestPort;

/** Serves an {@link AdminRegistry} over HTTP, on threads that no order ever waits for, and that wait for no caller. */
public final class AdminServer implements AutoCloseable {
    static final String OPERATOR_HEADER = "Meridian-Operator";
    static final String PASSWORD_HEADER = "Meridian-Password";

    private static final int MAX_BODY_BYTES = 4_096;
    /** More than the port has places, so that only operators can fill a lane. */
    private static final int MAX_WAITING_REQUESTS = 512;

    private final Sites sites;
    private final Routes routes;
    private final Map<Lane, ThreadPoolExecutor> lanes = new EnumMap<>(Lane.class);
    private final RequestPort port;

    public AdminServer(
            ClusterConfig cluster,
            NodeConfig node,
            AdminRegistry registry,
            Optional<NodeKeys> keys,
            Predicate<InetAddress> inCluster) {
        sites = new Sites(cluster, node);
        routes = new Routes(registry, keys, sites);
        for (Lane lane : Lane.values()) {
            lanes.put(lane, newLane(lane.threads));
        }
        port = new RequestPort(
                node.adminAddress(),
                keys.map(own -> own::forAdminPort),
                inCluster,
                new Daemons("admin-port"),
                this::speakHttp);
    }

    private static ThreadPoolExecutor newLane(int threads) {
        var lane = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(MAX_WAITING_REQUESTS),
                new Daemons("admin"));
        lane.allowCoreThreadTimeOut(true);
        return lane;
    }

    private void speakHttp(Channel channel, Newcomers.Place place) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.pipeline()
                .addLast(new HttpServerCodec())
                .addLast(new HttpObjectAggregator(MAX_BODY_BYTES, true))
                .addLast(new Exchange(routes, sites, lanes, place));
    }

    /** Takes the addresses of a newer cluster file. */
    public void allowPagesOf(ClusterConfig cluster) {
        sites.allowPagesOf(cluster);
    }

    @Override
    public void close() {
        port.close();
        lanes.values().forEach(ThreadPoolExecutor::shutdown);
    }
}
