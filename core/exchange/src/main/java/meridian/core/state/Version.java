package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.core.UnknownVersionException;
import meridian.core.snapshot.SavedColumns;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.version.ClusterVersions;

/** The cluster version, which decides which messages, fields, tables, columns and rules exist. See docs/versions.md. */
public final class Version extends DenseTable {
    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("version", 8);
    private static final Column ACTIVE = LAYOUT.unsigned("active", Short.SIZE);
    private static final Column FINALISED = LAYOUT.unsigned("finalised", Short.SIZE);
    private static final Column CHANGED_AT = LAYOUT.number("changedAt");
    private static final Column REFUSED = LAYOUT.number("refusedRecords");
    private static final Column LAST_REFUSED = LAYOUT.number("lastRefusedRecord");
    private static final Column ROLLING_BACK = LAYOUT.unsigned("rollingBack", Layout.FLAG_BITS);

    /** Beyond the schema's highest template ID. */
    private static final int TEMPLATES = 512;

    private final ClusterVersions known;
    private final int[] blockLengths = new int[TEMPLATES];
    private final List<Runnable> followers = new ArrayList<>();

    // Copies, which an order may read several times.
    private int active;
    private int finalised;

    Version(Store store, ClusterVersions known, PassingState passing) {
        super(store, LAYOUT);
        this.known = known;
        passing.add(this, ROLLING_BACK);
        derive(ROW);
    }

    /** Those of this binary. No result may depend on them. */
    public ClusterVersions known() {
        return known;
    }

    public int active() {
        return active;
    }

    /** The venue can never go back to a version before this one, so features that leave lasting state go by it. */
    public int finalised() {
        return finalised;
    }

    /** The number of the last record that changed the active version, or 0. */
    public long changedAt() {
        return exists(ROW) ? get(ROW, CHANGED_AT) : 0;
    }

    /** As {@link ClusterVersions#blockLength}, for the active version and any template ID at all. */
    public int blockLength(int templateId) {
        return templateId < TEMPLATES ? blockLengths[templateId] : ClusterVersions.ABSENT;
    }

    /** Runs the action now, and whenever the active version has changed. */
    public void follow(Runnable action) {
        followers.add(action);
        action.run();
    }

    /** Throws if this binary lacks the version. */
    public void requireKnown(int version) {
        if (version > known.newest()) {
            throw new UnknownVersionException(version, known.newest());
        }
    }

    /** For a new venue, which has no earlier version to go back to. */
    public void begin(int version) {
        activate(version, 0);
        finalise();
    }

    public void activate(int version, long sequence) {
        requireKnown(version);
        set(insert(ROW), ACTIVE, version);
        set(ROW, CHANGED_AT, sequence);
        derive(ROW);
    }

    public void finalise() {
        set(insert(ROW), FINALISED, active());
        finalised = active();
    }

    /** Whether what only the active version can hold is being refused and cancelled, so that the venue can go back. */
    public boolean isRollingBack() {
        return exists(ROW) && is(ROW, ROLLING_BACK);
    }

    public void setRollingBack(boolean rollingBack) {
        set(insert(ROW), ROLLING_BACK, rollingBack);
    }

    public SavedColumns savedColumns(int version) {
        return new SavedColumns(known, version);
    }

    /** For a node's record that the active version cannot read. It has no outcome, so this is how operators hear of it. */
    public void noteRefused(long sequence) {
        add(insert(ROW), REFUSED, 1);
        set(ROW, LAST_REFUSED, sequence);
    }

    public long refusedRecords() {
        return exists(ROW) ? get(ROW, REFUSED) : 0;
    }

    public long lastRefusedRecord() {
        return exists(ROW) ? get(ROW, LAST_REFUSED) : 0;
    }

    private int stored(Column version) {
        return exists(ROW) ? Math.max(ClusterVersions.FIRST, getInt(ROW, version)) : ClusterVersions.FIRST;
    }

    @Override
    protected void checkCopies(int from, int to) {
        invariant(
                active == stored(ACTIVE) && finalised == stored(FINALISED),
                "the copies of the versions match their row");
    }

    @Override
    protected void derive(int row) {
        active = stored(ACTIVE);
        finalised = stored(FINALISED);
        Arrays.setAll(blockLengths, templateId -> known.blockLength(active, templateId));
        followers.forEach(Runnable::run);
    }
}
