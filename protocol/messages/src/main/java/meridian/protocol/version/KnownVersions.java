package meridian.protocol.version;

/** The one place that says what each cluster version adds. docs/versions.md shows how to add one. */
public final class KnownVersions {
    public static final ClusterVersions ALL = new ClusterVersions(new ClusterVersion(3, 2));

    private KnownVersions() {}
}
