package meridian.reference.check;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What the checker found. The counts are of what recorded clients sent and received.
 *
 * @param violations a few of each kind, in words; empty if every promise held
 * @param violationCounts all of them, by kind
 * @param firstWrongRecord the earliest record of which the model has output that a client got otherwise, or never got
 * @param sent distinct requests, so not counting resends
 * @param shed valid orders rejected for one of the {@link ShedReasons}
 * @param rejected all other rejections
 * @param fills executions, each counted once
 * @param liquidations not counting the notices that only tell of a shortfall
 */
public record Verdict(
        List<String> violations,
        Map<String, Long> violationCounts,
        OptionalLong firstWrongRecord,
        long sent,
        long unanswered,
        long shed,
        long rejected,
        long fills,
        long liquidations,
        LiquidationLag liquidationLag,
        List<Switch> switches) {

    /** Whether something was wrong or missing, and not merely late. */
    public boolean hasMoreThanLateness() {
        return violationCounts.keySet().stream().anyMatch(kind -> !kind.equals(Violations.Kind.LATE_OUTCOME.name()));
    }

    /** Books went over to this version of the rules at this record. */
    public record Switch(long sequence, int version, int books) {}
}
