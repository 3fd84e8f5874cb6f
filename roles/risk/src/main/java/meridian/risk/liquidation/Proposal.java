package meridian.risk.liquidation;

/** A liquidation that looked due at this sequence number, when the position had this size. */
record Proposal(
        long sequence, int accountId, int instrumentId, long size, long liquidationCount, int[] counterparties) {}
