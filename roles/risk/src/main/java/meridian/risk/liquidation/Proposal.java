package meridian.risk.liquidation;

import meridian.protocol.sbe.LiquidateEncoder;

/**
 * A liquidation that looked due when the position had this size. With more counterparties than one message holds, it is sent as
 * several, whose counts follow each other.
 */
record Proposal(int accountId, int instrumentId, long size, long liquidationCount, int[] counterparties) {
    int messages() {
        return 1 + Math.max(0, counterparties.length - 1) / LiquidateEncoder.counterpartiesLength();
    }
}
