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
    LATE_PRICE_REFUSED,
    REFUSED_WHILE_UNPRICED,
    SMALL_MOVE_UNSETTLES,
    JUMP_UNSETTLES,
    LATE_LIQUIDATOR,
    LIQUIDATION_FILL,
    PARTIAL_LIQUIDATION,
    DELEVERAGED_AT_MARK,
    DELEVERAGED_AT_A_LOSS,
    OTHER_SIDE_PAID_ALL,
    FUND_PAID,
    SHORTFALL_OUTSIDE_LIQUIDATION,
    WITHDRAWALS_STOPPED,

    // Only the requests of cluster version 4 lead to these.
    RELEASED_STOP_FILL,
    RELEASE_LACKS_MARGIN,
    RELEASED_BY_LIQUIDATION,
    PARTNER_CANCELLED,
    QUOTE_FILL,
    QUOTE_STAYED,
    PROTECTION_TRIPPED,
    EXPIRED,
    BOUGHT_BY_AMOUNT,
    MEDDLING_REFUSED,
    AUCTION_FILL,
    FRACTIONAL_AUCTION_FILL,
    FILL_AFTER_FEES_CHANGED,
    UNHEALTHY_BY_AMENDMENT,
    FILL_IN_FEE_TIER,
    FUNDS_MOVED,

    // Only tags, FIX and staff lead to these.
    REPEAT_REFUSED,
    CHANGED_BY_TAG,
    CHANGED_BY_FIX,
    FOREIGN_TAG_REFUSED,
    CARGO_REFUSED,
    STAFF_REFUSED,

    // Closes to an accomplice lead to this.
    CLOSE_SPENT_BEYOND_MAINTENANCE,
    // Only isolation and attached stops lead to these.
    POOL_TOPPED_UP,
    ATTACHED_STOP_TRIGGERED,
    ENDED_WITH_POSITION,
    POOL_GAVE_BACK,
    POOL_LIQUIDATED,
    FUND_PAID_FOR_POOL,
    MODE_CHANGE_REFUSED,

    // Only the backstop leads to these.
    TAKEN_OVER_BY_A_THIEF,
    TAKEN_OVER_BY_THE_FUND,
    BANKRUPT_TAKEN_OVER,
    FUNDS_ACCOUNT_LIQUIDATED,

    // Only corrections lead to these. A verdict has room for 64 events.
    REVERSED_AT_A_LOSS,
    BUSTED_AT_A_LOSS,
    BUST_RAISED_AN_EXPOSURE
}
