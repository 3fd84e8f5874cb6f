package meridian.delivery;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import meridian.platform.Admin;

/** What a front end's admin port says of its links to replicas. A node has one, for all of its pairs. */
public final class DeliveryStatus {
    private final Admin admin;
    private final List<ReplicaPair> pairs = new CopyOnWriteArrayList<>();
    private final AtomicLong differences = new AtomicLong();
    private final AtomicLong gaps = new AtomicLong();

    public DeliveryStatus(Admin admin) {
        this.admin = admin;
        admin.counter("copies_differed", "Certified messages whose two copies were not the same", differences::get);
        admin.counter("output_gaps", "Times that neither replica could continue a thread's output", gaps::get);
        admin.gauge(
                "replicas_serving",
                "The fewest replicas that serve any one of its threads",
                () -> pairs.stream()
                        .mapToInt(pair -> pair.served().size())
                        .min()
                        .orElse(0));
        admin.fact("served_by", this::serversByRole);
        admin.fact("depends_on", this::onlyServers);
        admin.readiness(
                "halt",
                () -> pairs.stream()
                        .map(ReplicaPair::haltedAt)
                        .filter(sequence -> sequence != 0)
                        .findAny()
                        .map(sequence -> "trading is halted at record " + sequence));
    }

    private Map<String, Set<String>> serversByRole() {
        Map<String, Set<String>> servers = new TreeMap<>();
        for (ReplicaPair pair : pairs) {
            servers.computeIfAbsent(pair.role().label(), role -> new TreeSet<>())
                    .addAll(pair.served());
        }
        return servers;
    }

    /** The replicas that serve some thread alone, although the cluster has another for the purpose. */
    private List<String> onlyServers() {
        return pairs.stream()
                .filter(ReplicaPair::hasAChoice)
                .map(ReplicaPair::served)
                .filter(served -> served.size() == 1)
                .map(served -> served.get(0))
                .distinct()
                .toList();
    }

    void add(ReplicaPair pair) {
        pairs.add(pair);
    }

    /** Only the first is an event, since one difference is likely to bring thousands. */
    void onDifference(long sequence, String replica) {
        if (differences.getAndIncrement() == 0) {
            admin.event("copies_differ", sequence, replica + " sent other bytes than the first copy had");
        }
    }

    void onGap(long after, long through) {
        gaps.incrementAndGet();
        admin.event("output_gap", through, "no replica brought the output after " + after);
    }

    void onDamage(String replica) {
        admin.event("damaged_frame", 0, "what came from " + replica + " failed its checksum");
    }
}
