package meridian.risk.liquidation;

/** A liquidation that looked due when the position had this size, and the account this maintenance margin. */
record Proposal(
        int accountId, long maintenance, int instrumentId, long size, long liquidationCount, int[] counterparties) {}
