package meridian.platform;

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

    private Identity identity(String kind, String name) {
        return new Identity(
                directory.resolve(kind).resolve(name + ".pem"),
                directory.resolve(kind).resolve(name + ".key"));
    }

    public record Identity(Path certificate, Path privateKey) {}
}
