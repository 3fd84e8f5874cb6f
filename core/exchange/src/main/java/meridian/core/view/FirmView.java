package meridian.core.view;

/**
 * A clearing firm.
 *
 * @param id that of its first session, whose stream has every report
 * @param lastNumber in that stream
 * @param firstLostReport unless it is 0, the session that asked has yet to learn that reports from this number on were lost
 */
public record FirmView(int id, long lastReportNumber, long lastNumber, long firstLostReport) {}
