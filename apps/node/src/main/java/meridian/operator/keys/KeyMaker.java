package meridian.operator.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.Keys.Identity;
import meridian.platform.NodeConfig;
import org.bouncycastle.cert.X509CertificateHolder;

/** Makes, renews and revokes a cluster's keys, as docs/runbooks/keys.md describes. */
public final class KeyMaker {
    /** A key is renewed this long before its end, which is well before any alert. */
    static final Duration RENEWAL = Duration.ofDays(90);

    private static final String PEM = ".pem";

    private KeyMaker() {}

    /**
     * Gives a key to each node and operator that lacks one for its hosts from the newest authority, or whose key is near its
     * end. Returns how many that was.
     *
     * @param operators besides those that have a certificate already
     */
    public static int makeMissing(ClusterConfig cluster, List<String> operators) {
        return makeMissing(cluster, operators, Instant.now());
    }

    static int makeMissing(ClusterConfig cluster, List<String> operators, Instant now) {
        Keys keys = keysOf(cluster);
        return KeysLock.holding(keys, () -> makeMissing(cluster, keys, operators, now));
    }

    private static int makeMissing(ClusterConfig cluster, Keys keys, List<String> operators, Instant now) {
        int made = 0;
        try {
            refuseIfRevocationsAreLost(cluster, keys);
            if (Files.notExists(keys.revocations())) {
                KeyFiles.write(keys.revocations(), "# Serial numbers of revoked keys\n", KeyFiles.PUBLIC);
            }
            Authority forNodes = Authority.loadOrCreate(keys.nodeAuthority(), cluster.name() + " nodes", now);
            Authority forOperators =
                    Authority.loadOrCreate(keys.operatorAuthority(), cluster.name() + " operators", now);
            new TicketSecrets(cluster, keys).useNewest();
            for (NodeConfig node : cluster.nodes()) {
                String[] hosts = node.hosts().toArray(String[]::new);
                if (!Authority.stillVouchesFor(keys.nodeAuthority(), keys.node(node.name()), now, hosts)) {
                    forNodes.issue(keys.node(node.name()), node.name(), hosts);
                    made++;
                }
            }
            Set<String> allOperators = operatorsOf(keys);
            allOperators.addAll(operators);
            for (String operator : allOperators) {
                if (!Authority.stillVouchesFor(keys.operatorAuthority(), keys.operator(operator), now)) {
                    forOperators.issue(keys.operator(operator), operator);
                    made++;
                }
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new OperatorException("cannot make keys in " + keys.directory() + ": " + e, e);
        }
        return made;
    }

    /** The first step in replacing the authorities: new ones are trusted too, and have signed nothing yet. */
    public static void addAuthorities(ClusterConfig cluster) {
        Keys keys = keysOf(cluster);
        KeysLock.during(keys, () -> addAuthorities(cluster, keys));
    }

    private static void addAuthorities(ClusterConfig cluster, Keys keys) {
        try {
            if (KeyFiles.certificates(keys.nodeAuthority().certificate()).size() != 1) {
                throw new OperatorException(keys.nodeAuthority().certificate()
                        + " must hold one authority; run 'meridian keys', and then 'meridian keys --retire-authority'");
            }
            new TicketSecrets(cluster, keys).add();
            Authority.add(keys.operatorAuthority(), cluster.name() + " operators", Instant.now());
            Authority.add(keys.nodeAuthority(), cluster.name() + " nodes", Instant.now());
        } catch (IOException | GeneralSecurityException e) {
            throw new OperatorException("cannot make authorities in " + keys.directory() + ": " + e, e);
        }
    }

    /** The last step: only the newest authorities stay trusted. */
    public static void retireOldAuthorities(ClusterConfig cluster) {
        Keys keys = keysOf(cluster);
        KeysLock.during(keys, () -> retireOldAuthorities(cluster, keys));
    }

    private static void retireOldAuthorities(ClusterConfig cluster, Keys keys) {
        try {
            X509CertificateHolder forNodes = newestSignerOf(
                    cluster.nodes().stream().map(node -> keys.node(node.name())).toList(), keys.nodeAuthority());
            X509CertificateHolder forOperators = newestSignerOf(
                    operatorsOf(keys).stream().map(keys::operator).toList(), keys.operatorAuthority());
            KeyFiles.writePem(keys.nodeAuthority().certificate(), List.of(forNodes), KeyFiles.PUBLIC);
            KeyFiles.writePem(keys.operatorAuthority().certificate(), List.of(forOperators), KeyFiles.PUBLIC);
            new TicketSecrets(cluster, keys).keepOnlyNewest();
        } catch (IOException e) {
            throw new OperatorException("cannot retire authorities in " + keys.directory() + ": " + e, e);
        }
    }

    private static X509CertificateHolder newestSignerOf(List<Identity> holders, Identity authorities)
            throws IOException {
        X509CertificateHolder newest = Authority.newestOf(authorities);
        for (Identity holder : holders) {
            if (KeyFiles.certificates(holder.certificate()).stream()
                    .anyMatch(certificate -> !Authority.hasSigned(newest, certificate))) {
                throw new OperatorException(holder.certificate()
                        + " is signed by the old authority; run 'meridian keys', and copy the keys to their machines");
            }
        }
        return newest;
    }

    /**
     * Lists every certificate that a node or an operator has had as revoked, and deletes its key, so that the name can be
     * given a new one. Returns the list.
     */
    public static Path revoke(ClusterConfig cluster, String name) {
        Keys keys = keysOf(cluster);
        return KeysLock.holding(keys, () -> revoke(cluster, keys, name));
    }

    private static Path revoke(ClusterConfig cluster, Keys keys, String name) {
        List<Identity> holders = Stream.of(keys.operator(name), keys.node(name))
                .filter(files -> Files.exists(files.certificate()))
                .toList();
        if (holders.size() != 1) {
            throw new OperatorException(
                    holders.isEmpty()
                            ? "no node or operator called " + name + " has a certificate in " + keys.directory()
                            : name
                                    + " is both a node and an operator; move the certificate that is to stay aside meanwhile");
        }
        Identity files = holders.get(0);
        try {
            refuseIfRevocationsAreLost(cluster, keys);
            KeyFiles.noteReplaced(files);
            List<String> lines = new ArrayList<>(
                    Files.exists(keys.revocations()) ? Files.readAllLines(keys.revocations()) : List.of());
            Files.readAllLines(KeyFiles.replaced(files)).forEach(serial -> lines.add(serial + " " + name));
            KeyFiles.write(keys.revocations(), String.join("\n", lines) + "\n", KeyFiles.PUBLIC);
            Files.deleteIfExists(files.privateKey());
            Files.delete(files.certificate());
            Files.delete(KeyFiles.replaced(files));
        } catch (IOException e) {
            throw new OperatorException("cannot revoke " + files.certificate() + ": " + e, e);
        }
        return keys.revocations();
    }

    /** The list is made before the first secret, so keys that have a secret have had a list. */
    private static void refuseIfRevocationsAreLost(ClusterConfig cluster, Keys keys) throws IOException {
        if (Files.notExists(keys.revocations()) && new TicketSecrets(cluster, keys).exist()) {
            throw new OperatorException(keys.revocations() + " is lost; copy it back from a node's machine");
        }
    }

    private static Set<String> operatorsOf(Keys keys) throws IOException {
        Set<String> names = new TreeSet<>();
        if (Files.isDirectory(keys.operators())) {
            try (Stream<Path> files = Files.list(keys.operators())) {
                files.map(file -> file.getFileName().toString())
                        .filter(file -> file.endsWith(PEM))
                        .forEach(file -> names.add(file.substring(0, file.length() - PEM.length())));
            }
        }
        return names;
    }

    private static Keys keysOf(ClusterConfig cluster) {
        return cluster.keys()
                .orElseThrow(() -> new OperatorException(
                        "the cluster file names no keys; add the line keys = \"keys\" at its top"));
    }
}
