package meridian.harness.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import meridian.core.Core;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Opening;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Workload;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;

/** How large a cluster and a load generator a workload needs on a machine with so many cores. */
record Sizing(Workload workload, int cores, boolean tls) {
    private static final int SESSIONS_PER_PROCESS = 10_000;
    /** Under a process's 20,000 open files. */
    private static final int MAX_SESSIONS_PER_PROCESS = 16_000;

    /** About two thirds of what its thread can carry: queues in the generator would be charged to the venue. */
    private static final int RATE_PER_LOAD_SHARE = 37_500;

    /** Many of their requests share a write (journal/250). */
    private static final int MAKERS_RATE_PER_LOAD_SHARE = 250_000;

    private static final int CORES_PER_LOAD_SHARE = 2;
    private static final int RATE_PER_SUBSCRIBER_SHARE = 100_000;
    private static final int CORES_PER_SUBSCRIBER_SHARE = 8;
    private static final int RATE_PER_FEEDS_SHARE = 500_000;
    private static final int LEVEL_FEEDS_PER_SHARE = 1_250;
    private static final int LEVEL_FEEDS_PER_ORDER_FEED = 25;
    /** The busiest book's orders cost their reader more the higher the rate is: at a million a second, a thread follows five (journal/1202). */
    private static final double RATE_PER_LEVEL_FEED = 4_000;

    private static final int CORES_PER_AUDIENCE_SHARE = 4;
    private static final int SPARE_CONNECTIONS = 64;
    private static final int WITNESSES = 3;
    /** In the spread layout, two each of gateway, risk, market data, drop copy and snapshotter. */
    private static final int OTHER_REPLICAS = 10;

    private static final long RETAINED_MESSAGES = 5_000_000;
    private static final int ORDERS_PER_GB = 600_000;

    private static final int ACCOUNTS_IN_USUAL_HEAP = 200_000;
    private static final int ACCOUNTS_PER_GB = 125_000;
    private static final int FEW_CORES = 8;
    private static final int LIGHT_RATE = 10_000;
    private static final int LIGHT_HISTORY_MESSAGES = 1_000_000;

    /** A schedule with makers, or under TLS, fills one thread, so it gets two where they fit. Other schedules gain nothing by that (journal/360). */
    int loadShares() {
        int doubled = 2 * schedules();
        boolean fit = doubled <= Math.min(cores / CORES_PER_LOAD_SHARE, workload.sessions());
        return fit && (workload.makers() > 0 || tls) && needsWarmUp() ? doubled : schedules();
    }

    /** The traffic depends on this number. */
    int schedules() {
        int forSessions = Math.max(
                ceilDiv(workload.sessions(), SESSIONS_PER_PROCESS),
                ceilDiv(tradersSockets(), MAX_SESSIONS_PER_PROCESS));
        double threads = workload.phases().stream()
                .mapToDouble(phase -> phase.rate() * phase.makersPart() / MAKERS_RATE_PER_LOAD_SHARE
                        + phase.rate() * (1 - phase.makersPart()) / RATE_PER_LOAD_SHARE)
                .max()
                .orElseThrow();
        int forRate = Math.min((int) Math.ceil(threads), cores / CORES_PER_LOAD_SHARE);
        return Math.min(workload.sessions(), Math.max(forSessions, forRate));
    }

    /** As many as its open files allow: every further JVM would compile the same code again, on the venue's cores. */
    int sharesPerLoadProcess(int shares) {
        int sockets = Math.max(
                ceilDiv(tradersSockets(), shares), ceilDiv(workload.audience(), Math.max(1, audienceShares())));
        return Math.max(1, MAX_SESSIONS_PER_PROCESS / sockets);
    }

    /** Under TLS each session also has a standby at another front end. */
    private int tradersSockets() {
        return workload.sessions() * (tls ? 2 : 1);
    }

    /** Enough that the others can take the connections of one that fails, or of the third that fail with a zone. */
    private int frontEnds(int connections) {
        int needed = frontEndsLeft(connections);
        boolean losesAZone = workload.faults().stream().anyMatch(fault -> fault.target() == Fault.Target.ZONE);
        return needed + (losesAZone ? ceilDiv(needed, 2) : 1);
    }

    private static int frontEndsLeft(int connections) {
        return Math.max(1, ceilDiv(connections, MAX_SESSIONS_PER_PROCESS));
    }

    /** In a falling market, reading the clearing firms' FIX is more work than one thread can do beside the feeds. At the highest rates the feeds need several, too. */
    int subscriberShares() {
        int forFeeds = threads(RATE_PER_FEEDS_SHARE, CORES_PER_SUBSCRIBER_SHARE);
        return forFeeds > 1
                ? forFeeds + Market.CLEARING_SESSIONS
                : Math.max(1, threads(RATE_PER_SUBSCRIBER_SHARE, CORES_PER_SUBSCRIBER_SHARE));
    }

    int audienceShares() {
        double levelFeedsPerOrderFeed =
                Math.max(LEVEL_FEEDS_PER_ORDER_FEED, workload.highestRate() / RATE_PER_LEVEL_FEED);
        int wanted = ceilDiv(
                workload.levelSubscribers() + levelFeedsPerOrderFeed * workload.orderSubscribers(),
                LEVEL_FEEDS_PER_SHARE);
        int forSockets = ceilDiv(workload.audience(), SESSIONS_PER_PROCESS);
        return Math.max(forSockets, Math.min(wanted, cores / CORES_PER_AUDIENCE_SHARE));
    }

    /** The default, unless the other front ends could not then take the whole audience when one fails. */
    private long feedsConnections() {
        return Math.max(
                Setting.FEEDS_CONNECTIONS.defaultValue(),
                ceilDiv(workload.audience(), frontEndsLeft(workload.audience())) + SPARE_CONNECTIONS);
    }

    /** The audience is dealt to the traders' sessions in turn, and those to accounts. */
    private long feedsConnectionsPerAccount() {
        int mostOfOneAccount =
                ceilDiv(workload.audience(), workload.sessions()) * ceilDiv(workload.sessions(), workload.accounts());
        return Math.max(
                Setting.FEEDS_CONNECTIONS_PER_ACCOUNT.defaultValue(), Math.min(workload.audience(), mostOfOneAccount));
    }

    /** One for each matching replica that is to be down from the start. */
    int spares() {
        return (int) workload.faults().stream()
                .filter(fault ->
                        fault.action() == Fault.Action.DOWN_FROM_START && fault.target() == Fault.Target.MATCHING)
                .count();
    }

    ClusterLayout cluster(Layout kind, Path directory) {
        int spares = spares();
        ClusterLayout layout = kind.in(directory);
        if (kind == Layout.SPREAD) {
            layout.nodes(NodeRole.MATCHING, Math.max(WITNESSES + spares, workload.replicas() - OTHER_REPLICAS));
        } else {
            layout.nodes("spare", Set.of(NodeRole.MATCHING), spares);
        }
        layout.count(NodeRole.ORDERS.label(), frontEnds(workload.sessions()))
                .count(NodeRole.FEEDS.label(), frontEnds(workload.audience()))
                .set(Setting.FEEDS_CONNECTIONS, feedsConnections())
                .set(Setting.FEEDS_CONNECTIONS_PER_ACCOUNT, feedsConnectionsPerAccount())
                .set(Setting.INITIAL_RETENTION_S, retentionSeconds())
                .set(Setting.RETAIN_MESSAGES, retainedMessages())
                .set(Setting.WARM_UP_MS, needsWarmUp() ? Setting.WARM_UP_MS.defaultValue() : 0);
        return workload.has(Fault.Action.UPGRADE) ? layout.set(Setting.INITIAL_RULES, Core.newestRules() - 1) : layout;
    }

    Launch launch(NodeConfig node) {
        Launch launch = Launch.supervised().withFlags(compilerFlags().toArray(String[]::new));
        if (node.isReplica()) {
            launch = launch.withFlags(replicaHeapFlags(workload).toArray(String[]::new));
        }
        return workload.has(Fault.Action.ROLL) ? launch.with(Distribution.previous()) : launch;
    }

    /** None, unless the books or the accounts are too many for the usual heap. */
    static List<String> replicaHeapFlags(Workload workload) {
        int capacity = Opening.capacity(workload);
        int accountsGb =
                workload.accounts() > ACCOUNTS_IN_USUAL_HEAP ? ceilDiv(workload.accounts(), ACCOUNTS_PER_GB) : 0;
        long heapGb = 2L + ceilDiv(capacity, ORDERS_PER_GB) + accountsGb;
        return capacity == Opening.DEFAULT_CAPACITY && accountsGb == 0
                ? List.of()
                : List.of("-Xms" + heapGb + "g", "-Xmx" + heapGb + "g");
    }

    /** On a few cores, twenty optimising compilers would take more of them than a light workload does. */
    List<String> compilerFlags() {
        boolean light = workload.highestRate() <= LIGHT_RATE && workload.historyMessages() <= LIGHT_HISTORY_MESSAGES;
        return light && cores <= FEW_CORES ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    }

    boolean needsWarmUp() {
        return workload.highestRate() > LIGHT_RATE && cores > FEW_CORES;
    }

    /** Short, except that a slow reader must find its responses still there when it reads again. */
    private long retainedMessages() {
        double unread = workload.phases().stream()
                .filter(phase -> phase.slowReaderShare() > 0)
                .mapToDouble(phase -> phase.rate() * phase.seconds())
                .sum();
        return RETAINED_MESSAGES + (long) unread;
    }

    /** Likewise. With the usual four days, a long run would need the disks of a real venue. */
    private long retentionSeconds() {
        return 1
                + (long) Math.ceil(workload.phases().stream()
                        .filter(phase -> phase.slowReaderShare() > 0)
                        .mapToDouble(phase -> phase.seconds())
                        .sum());
    }

    private int threads(int rateEach, int coresEach) {
        return Math.min(ceilDiv(workload.highestRate(), rateEach), cores / coresEach);
    }

    private static int ceilDiv(double total, int each) {
        return (int) Math.ceil(total / each);
    }
}
