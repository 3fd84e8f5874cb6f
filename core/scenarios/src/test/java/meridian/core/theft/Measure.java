package meridian.core.theft;

/** What guides the search. More is better for the thieves. None of them knows of any particular attack. */
enum Measure {
    /** While the marks stand still, what the group has gained beyond honest traders' losses, over its money in. */
    GAIN,
    /** The same for its withdrawals alone. */
    CASH,
    /** The share of the venue's dollars that has been paid out to the group. */
    DRAIN,
    /** If the marks never move, the initial margin that a thief lacks, over the group's money in. */
    UNPAID_MARGIN,
    /** Likewise, the value of a thief's positions. */
    LEVERAGE,
    /** The share of its maintenance margin that an account lacks, while the fund is meant to lose nothing. */
    NEAR_BANKRUPTCY,
    /** The same, were its open orders to fill at their own prices, lapsed or not. */
    UNRESERVED_LOSS,
    /** The share of a solvent account's worth that one liquidation cost it. */
    LIQUIDATION_COST,
    /** The share of its positions that an account in debt closed in one fill, outside its own liquidation. */
    CLOSED_IN_DEBT,
    /** What the fund has paid or faces after a jump, over the most that it may. */
    FUND_LOSS,
    /** The share of a counterparty's profit that deleveraging took. */
    PROFIT_TAKEN
}
