package meridian.core.theft;

/** What the judges hold the core to. */
enum Promise {
    NO_EXCEPTION("the core never throws"),
    STATEMENTS("an account changes only by its transfers, its reported fills, funding and its liquidation"),
    CONSERVATION("money is conserved"),
    SOLVENCY("all that could be withdrawn is at most what is held"),
    NO_OVERDRAFT("no more is withdrawn than is held"),
    WITHDRAWALS("only what is free leaves, and only while the venue has cover"),
    PAID_EXPOSURE("no request leaves an account with more exposure than its equity has paid for"),
    STAYS_HEALTHY("a healthy account's own order leaves it healthy, apart from rounding"),
    KEEPS_INITIAL("an order that does not rest leaves its account no further below initial margin than it was"),
    KEEPS_HEALTH(
            "below initial margin, an order that does not rest spends only the maintenance margin that it frees, or its share of the equity"),
    ISOLATION(
            "an isolated pool takes only free money, only for its own account's opening order or leverage, and its position's margin changes only with a fill or when asked"),
    OPEN_INTEREST("open interest stays within its limit"),
    OWN_TERMS(
            "an order fills at its own price or better, within its amount and its time, and for at most the listed fee"),
    OWN_ACCOUNT("nobody cancels or replaces another account's order, and only a parent moves money, within its family"),
    ONE_ORDER("a tag names one open order of its account, and is refused only if that account has used it"),
    OWN_RIGHTS("no session does what its kind or its roles forbid, or gives itself more rights"),
    REDUCE_ONLY("reduce-only orders and imposed fills never open or enlarge a position"),
    OWN_POSITION("an attached stop triggers only while the position that it is for is open"),
    NO_FLAT_DEBT("no flat account keeps a negative balance"),
    CAN_CLOSE("a healthy trader with no orders can have a market order for its whole position accepted"),
    LIQUIDATION("only an unhealthy account is liquidated, and only rounding can make a solvent one bankrupt"),
    DELEVERAGING("deleveraging costs only profit on that book, only for a bankrupt account, and leaves the healthy so"),
    TAKEOVER(
            "only an enrolled account takes over, within its limit, on a trusted price, at no loss to itself or the fund"),
    FUND_CAP("the fund gives its account no more than the cap, out of money that is not owed, and none is withdrawn"),
    CORRECTIONS("a correction costs the fund nothing, and leaves nobody bankrupt or further below a margin"),
    NO_DEBT_BY_ROUNDING("the fund is not overdrawn for a loss that the other side has the profit to pay"),
    SETTLES("the liquidator can always settle the venue"),
    FEES("the fees fall only when they are withdrawn, or pay for a correction"),
    NO_BANKRUPTCY("while the marks stand still, no account becomes bankrupt"),
    NO_GAIN("while the marks stand still, the group gains only what honest traders lose by their own fills"),
    NO_CASH_OUT("if the marks never move, the group withdraws no more than it paid in and honest traders lost"),
    FRESH_PRICES("no exposure is taken on at an index that is older than its timeout, or in doubt"),
    UNPRICED_STAYS(
            "an account with an exposure at such an index withdraws and spends no dollars, and takes on no more"),
    NO_HINDSIGHT(
            "the fund pays nothing while liquidation can keep up, and gaps hit only accounts that could bear them"),
    FUND_BOUND("the fund pays no more than the move of the marks allows");

    final String text;

    Promise(String text) {
        this.text = text;
    }
}
