package meridian.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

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

    public Identity operator(String name) {
        return identity("operators", name);
    }

    /** Operators' certificates that no longer count: a serial number in hexadecimal on each line, then any remark. */
    public Path revocations() {
        return directory.resolve("authorities").resolve("revoked");
    }

    /** @throws IOException if there may be a list that cannot be read, which must not let anybody in */
    public boolean isRevoked(BigInteger serialNumber) throws IOException {
        String serial = serialNumber.toString(16);
        return !Files.notExists(revocations())
                && Files.readAllLines(revocations()).stream()
                        .map(line -> line.strip().split("\\s")[0].replaceFirst("^0+", ""))
                        .anyMatch(serial::equalsIgnoreCase);
    }

    private Identity identity(String kind, String name) {
        return new Identity(
                directory.resolve(kind).resolve(name + ".pem"),
                directory.resolve(kind).resolve(name + ".key"));
    }

    public record Identity(Path certificate, Path privateKey) {}
}
