package meridian.reference.check;

import java.util.List;
import java.util.Map;

/**
 * What the checker found. The counts are of what recorded clients sent and received.
 *
 * @param violations the first few of each kind, in words; empty if every promise held
 * @param violationCounts all of them, by kind
 * @param sent distinct requests, so not counting resends
 * @param shed valid orders rejected for one of the {@link ShedReasons}
 * @param rejected all other rejections
 * @param fills executions, each counted once
 * @param liquidations not counting the notices that only tell of a shortfall
 */
public record Verdict(
        List<String> violations,
        Map<String, Long> violationCounts,
        long sent,
        long unanswered,
        long shed,
        long rejected,
        long fills,
        long liquidations,
        LiquidationLag liquidationLag,
        List<Switch> switches) {

    /** Books went over to this version of the rules at this record. */
    public record Switch(long sequence, int version, int books) {}
}
