package meridian.core.view;

import java.util.Map;

/**
 * A clearing firm.
 *
 * @param id that of its first session, whose stream has every report
 * @param lastNumber in that stream
 * @param firstLostReport unless it is 0, the asking session's programs must learn that reports from this number on were lost
 * @param programsTold those that have, each with the number that takes its place
 */
public record FirmView(
        int id, long lastReportNumber, long lastNumber, long firstLostReport, Map<Integer, Long> programsTold) {}
