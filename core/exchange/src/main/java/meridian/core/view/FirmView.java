package meridian.core.view;

/**
 * A clearing firm.
 *
 * @param id that of its first session, whose stream has every report
 * @param lastNumber in that stream
 */
public record FirmView(int id, long lastReportNumber, long lastNumber) {}
