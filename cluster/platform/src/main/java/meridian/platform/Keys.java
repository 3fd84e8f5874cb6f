package meridian.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.platform.config.TextFile;

/**
 * Where a cluster's PEM files lie. Nodes and operators have an authority each, so that neither can pass for the other.
 * A machine needs both authorities' certificates, and only its own nodes' keys.
 */
public record Keys(Path directory) {
    /** Its certificate is the one file that a client needs. */
    public Identity nodeAuthority() {
        return identity("authorities", "nodes");
    }

    public Identity operatorAuthority() {
        return identity("authorities", "operators");
    }

    public Identity node(String name) {
        return identity("nodes", name);
    }

    public Path operators() {
        return directory.resolve("operators");
    }

    public Identity operator(String name) {
        return identity("operators", name);
    }

    /** What a sequencer or a gateway replica needs for {@link LoginTickets}. */
    public Path ticketSecrets(String nodeName) {
        return directory.resolve("nodes").resolve(nodeName + ".tickets");
    }

    /** Certificates that no longer count: a serial number in hexadecimal on each line, then any remark. */
    public Path revocations() {
        return directory.resolve("authorities").resolve("revoked");
    }

    /** @throws IOException if the list is missing or damaged, which must not let anybody in */
    public Set<BigInteger> revoked() throws IOException {
        try {
            return TextFile.read(revocations())
                    .lines()
                    .map(line -> line.strip().split("\\s")[0])
                    .filter(word -> !word.isEmpty() && !word.startsWith("#"))
                    .map(serial -> new BigInteger(serial, 16))
                    .collect(Collectors.toSet());
        } catch (NumberFormatException e) {
            throw new IOException(revocations() + " has a line that does not begin with a serial number", e);
        }
    }

    private Identity identity(String kind, String name) {
        return new Identity(
                directory.resolve(kind).resolve(name + ".pem"),
                directory.resolve(kind).resolve(name + ".key"));
    }

    public record Identity(Path certificate, Path privateKey) {}
}
