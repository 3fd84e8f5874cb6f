package meridian.core.view;

/**
 * The cluster version.
 *
 * @param changedAt the number of the last record that changed it, or 0
 * @param refusedRecords how many records of nodes the version of their time could not read
 */
public record VersionView(int active, int finalised, long changedAt, long refusedRecords, long lastRefusedRecord) {}
