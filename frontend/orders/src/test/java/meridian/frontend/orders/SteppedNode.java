package meridian.frontend.orders;

import java.util.concurrent.Executor;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.net.Network;

/** A process of the {@link SteppedVenue}, which runs one cycle in each millisecond. */
abstract class SteppedNode implements Node {
    final SteppedVenue venue;
    boolean frozen;
    /** More than 1 for a node that is short of processor time. */
    int cycleMillis = 1;

    private final NodeConfig config;
    private final int incarnation;
    private final AdminRegistry admin;
    private long steps;

    SteppedNode(SteppedVenue venue, NodeConfig config, int incarnation) {
        this.venue = venue;
        this.config = config;
        this.incarnation = incarnation;
        admin = new AdminRegistry(config, venue, false);
    }

    abstract void cycle(long nowNanos);

    final void step(long nowNanos) {
        if (!frozen && (++steps + 300L * config.id()) % cycleMillis == 0) {
            cycle(nowNanos);
        }
    }

    final long gauge(String name) {
        return ((Number) admin.status().get(name)).longValue();
    }

    @Override
    public int finalVersion() {
        return venue.finalVersion;
    }

    @Override
    public ClusterConfig cluster() {
        return venue.cluster;
    }

    @Override
    public NodeConfig config() {
        return config;
    }

    @Override
    public Clock clock() {
        return venue;
    }

    @Override
    public AdminRegistry admin() {
        return admin;
    }

    @Override
    public int incarnation() {
        return incarnation;
    }

    @Override
    public int startSecret() {
        return incarnation | Integer.MIN_VALUE;
    }

    @Override
    public Executor background() {
        return Runnable::run;
    }

    @Override
    public boolean isolated() {
        return false;
    }

    @Override
    public Network newNetwork() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void run(String name, Network own, Duty duty) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onStop(AutoCloseable resource) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void halt(String reason) {
        throw new AssertionError(reason);
    }
}
