package meridian.platform.admin;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a cluster with keys shows to no stranger: the timeline, which names operators, sessions and accounts, and the figures
 * that would tell an attacker when the venue is weak. The rest of a status is the health of a process.
 */
public final class Confidential {
    /** The parameter that tells a public view whether its caller may see these things. The caller cannot set it. */
    public static final String MAY_SEE = "may_see_confidential";

    public static final String EVENTS = "events";

    public static final Set<String> FIGURES = Set.of(
            "insurance_fund",
            "accounts_distressed",
            "liquidations_proposed",
            "suspect_prices",
            "open_orders",
            "capacity",
            "fences",
            "keys_revoked");

    private Confidential() {}

    static Map<String, Object> leftOutOf(Map<String, Object> status) {
        status.keySet().removeAll(FIGURES);
        status.put(EVENTS, List.of());
        return status;
    }
}
