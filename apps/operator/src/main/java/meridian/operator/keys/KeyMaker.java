package meridian.operator.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;

public final class KeyMaker {
    private KeyMaker() {}

    /** Gives a key to each node that has none for its hosts, and each named operator that has none, and returns how many that was. */
    public static int makeMissing(ClusterConfig cluster, List<String> operators) {
        Keys keys = keysOf(cluster);
        int made = 0;
        try {
            Authority forNodes = Authority.loadOrCreate(keys.nodeAuthority(), cluster.name() + " nodes");
            for (NodeConfig node : cluster.nodes()) {
                String[] hosts = node.hosts().toArray(String[]::new);
                if (!Authority.isIssuedFor(keys.node(node.name()), hosts)) {
                    forNodes.issue(keys.node(node.name()), node.name(), hosts);
                    made++;
                }
            }
            Authority forOperators = Authority.loadOrCreate(keys.operatorAuthority(), cluster.name() + " operators");
            for (String operator : operators) {
                if (!Files.exists(keys.operator(operator).certificate())) {
                    forOperators.issue(keys.operator(operator), operator);
                    made++;
                }
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new OperatorException("cannot make keys in " + keys.directory() + ": " + e, e);
        }
        return made;
    }

    /** Lists the operator's certificate as revoked and deletes it, so that the name can be given a new key. Returns the list. */
    public static Path revoke(ClusterConfig cluster, String operator) {
        Keys keys = keysOf(cluster);
        Keys.Identity files = keys.operator(operator);
        try {
            String line = Authority.serialNumber(files).toString(16) + " " + operator + "\n";
            Files.writeString(keys.revocations(), line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            Files.deleteIfExists(files.privateKey());
            Files.delete(files.certificate());
        } catch (IOException e) {
            throw new OperatorException("cannot revoke " + files.certificate() + ": " + e, e);
        }
        return keys.revocations();
    }

    private static Keys keysOf(ClusterConfig cluster) {
        return cluster.keys()
                .orElseThrow(() -> new OperatorException(
                        "the cluster file names no keys; add the line keys = \"keys\" at its top"));
    }
}
