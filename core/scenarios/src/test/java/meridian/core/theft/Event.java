package meridian.core.theft;

/** What an episode reached. The archive keeps the best plan for each combination, and the test insists on all of them. */
enum Event {
    SPOT_FILL,
    FRACTIONAL_FILL,
    REDUCE_ONLY_FILL,
    FIRM_FILL,
    HIGHER_TIER,
    REPLACED,
    TRIMMED,
    LAPSED,
    MATCH_LIMIT,
    OPEN_INTEREST_REFUSED,
    CLOSED_BELOW_INITIAL_MARGIN,
    FUNDING_PAID,
    SUSPECT_INDEX,
    SMALL_MOVE_UNSETTLES,
    JUMP_UNSETTLES,
    LATE_LIQUIDATOR,
    LIQUIDATION_FILL,
    PARTIAL_LIQUIDATION,
    DELEVERAGED_AT_MARK,
    DELEVERAGED_AT_A_LOSS,
    FUND_PAID,
    SHORTFALL_OUTSIDE_LIQUIDATION,
    WITHDRAWALS_STOPPED
}
