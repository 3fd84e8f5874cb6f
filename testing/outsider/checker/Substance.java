import java.util.List;

/** With substance=1, a run fails if it never met one of the cases that its checks are for. */
final class Substance {
    static final String KEPT_PLACE = "replaces that kept their place", LOST_PLACE = "replaces that lost it", SHED = "orders shed";

    /** A rollback needs a switch before it. An ID is given to another order after the first was sent and lost. */
    private static final List<String> DEMANDED = List.of("switches", "icebergs cancelled by a rollback", KEPT_PLACE, LOST_PLACE, "executions",
            "IDs given to other orders", "reports resent", "requests made without a majority", SHED);

    private Substance() { }

    static void demand(Findings findings) {
        for (String what : DEMANDED) if (!findings.counts.containsKey(what)) findings.broken("never-tried", what);
    }
}
