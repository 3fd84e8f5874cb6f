package meridian.risk.liquidation;

/**
 * A liquidation that looked due when the position had this size. With more counterparties than one message holds, it is sent as
 * several, whose counts follow each other.
 */
record Proposal(int accountId, int instrumentId, long size, long liquidationCount, int[] counterparties) {}
