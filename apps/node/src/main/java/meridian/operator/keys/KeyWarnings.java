package meridian.operator.keys;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.admin.AdminClient;
import meridian.platform.net.ClusterTls;

/** What {@code status} has to say about keys. deploy/prometheus/alerts.yml has the same for the nodes. */
public final class KeyWarnings {
    private static final Duration NOTICE = Duration.ofDays(45);
    private static final String EXPIRY = "keys_expire_in_seconds";
    private static final String RUNBOOK = " See docs/runbooks/keys.md.";

    private KeyWarnings() {}

    public static List<String> of(ClusterConfig cluster, List<NodeStatus> statuses) {
        List<String> warnings = new ArrayList<>();
        List<NodeStatus> keyed = statuses.stream()
                .filter(status -> status.answered() && status.json().has(EXPIRY))
                .toList();
        List<NodeStatus> ending = keyed.stream()
                .filter(status -> status.number(EXPIRY) < NOTICE.toSeconds())
                .toList();
        if (!ending.isEmpty()) {
            long seconds = ending.stream()
                    .mapToLong(status -> status.number(EXPIRY))
                    .min()
                    .orElseThrow();
            warnings.add("Warning: keys expire at " + names(ending) + ", the first in "
                    + Duration.ofSeconds(seconds).toDays() + " days." + RUNBOOK);
        }
        long revoked = keyed.stream()
                .mapToLong(status -> status.number("keys_revoked"))
                .reduce(revokedHere(cluster), Math::max);
        List<NodeStatus> unaware = keyed.stream()
                .filter(status -> status.json().has("keys_revoked") && status.number("keys_revoked") < revoked)
                .toList();
        if (!unaware.isEmpty()) {
            warnings.add("Warning: the list of revoked keys is out of date at " + names(unaware) + "." + RUNBOOK);
        }
        cluster.keys()
                .flatMap(keys -> ClusterTls.expiryOf(keys.operator(AdminClient.operatorName())))
                .filter(expiry -> expiry.isBefore(Instant.now().plus(NOTICE)))
                .ifPresent(expiry -> warnings.add("Warning: your own key expires at " + expiry + "." + RUNBOOK));
        cluster.keys()
                .flatMap(AdminClient::missingKey)
                .ifPresent(why -> warnings.add("Warning: you can act on no node, because " + why + "."));
        return warnings;
    }

    /** A revocation is made on the operators' machine, and may have been copied to no other. */
    private static long revokedHere(ClusterConfig cluster) {
        try {
            return cluster.keys().isEmpty() ? 0 : cluster.keys().get().revoked().size();
        } catch (IOException notOnThisMachine) {
            return 0;
        }
    }

    private static String names(List<NodeStatus> statuses) {
        return statuses.stream().map(NodeStatus::name).collect(Collectors.joining(", "));
    }
}
