package meridian.operator.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.LoginTickets;
import meridian.platform.NodeConfig;

/** The secrets of {@link LoginTickets}. They change with the authorities, and in the same steps. */
final class TicketSecrets {
    private final ClusterConfig cluster;
    private final Keys keys;
    private final Path file;
    /** Oldest first. */
    private final List<String> secrets = new ArrayList<>();

    TicketSecrets(ClusterConfig cluster, Keys keys) throws IOException {
        this.cluster = cluster;
        this.keys = keys;
        file = keys.nodeAuthority().privateKey().resolveSibling("tickets.key");
        if (Files.exists(file)) {
            secrets.addAll(Files.readAllLines(file));
        }
    }

    boolean exist() {
        return !secrets.isEmpty();
    }

    /** Nodes will honour a new secret, and go on making tickets with the old one. */
    void add() throws IOException {
        byte[] secret = new byte[LoginTickets.SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        secrets.add(HexFormat.of().formatHex(secret));
        handOut(secrets);
    }

    void useNewest() throws IOException {
        if (secrets.isEmpty()) {
            add();
        } else {
            List<String> newestFirst = new ArrayList<>(secrets);
            Collections.reverse(newestFirst);
            handOut(newestFirst);
        }
    }

    void keepOnlyNewest() throws IOException {
        secrets.subList(0, Math.max(0, secrets.size() - 1)).clear();
        useNewest();
    }

    private void handOut(List<String> inOrderOfUse) throws IOException {
        KeyFiles.write(file, String.join("\n", secrets) + "\n", KeyFiles.SECRET);
        for (NodeConfig node : cluster.nodes()) {
            if (LoginTickets.areNeededBy(node)) {
                KeyFiles.write(
                        keys.ticketSecrets(node.name()), String.join("\n", inOrderOfUse) + "\n", KeyFiles.SECRET);
            }
        }
    }
}
