package meridian.risk.liquidation;

import meridian.protocol.sbe.LiquidateDecoder;

/** Where in the sequence the other replicas' latest proposals are. A new one may push any other out, which costs only a duplicate. */
final class OthersProposals {
    private static final int SLOT_BITS = 18;

    // The words of a slot.
    private static final int ACCOUNT_AND_COUNT = 0;
    private static final int SEQUENCE_AND_BOOK = 1;
    private static final int WORDS = 2;

    /** Null until the first wave. */
    private long[] slots;

    void add(LiquidateDecoder proposal, long sequence) {
        slots = slots == null ? new long[WORDS << SLOT_BITS] : slots;
        int at = slotOf(proposal);
        slots[at + ACCOUNT_AND_COUNT] = accountAndCount(proposal);
        slots[at + SEQUENCE_AND_BOOK] = sequence << Short.SIZE | Short.toUnsignedLong(proposal.instrumentId());
    }

    /** The number of the newest with the same account, book and count of liquidations, or 0. */
    long newestLike(LiquidateDecoder proposal) {
        int at = slotOf(proposal);
        boolean found = slots != null
                && slots[at + ACCOUNT_AND_COUNT] == accountAndCount(proposal)
                && (short) slots[at + SEQUENCE_AND_BOOK] == proposal.instrumentId();
        return found ? slots[at + SEQUENCE_AND_BOOK] >>> Short.SIZE : 0;
    }

    private static long accountAndCount(LiquidateDecoder proposal) {
        return proposal.liquidationCount() << Integer.SIZE | Integer.toUnsignedLong(proposal.accountId());
    }

    private static int slotOf(LiquidateDecoder proposal) {
        long key = accountAndCount(proposal) ^ (long) proposal.instrumentId() << (Long.SIZE - Short.SIZE);
        return WORDS * (int) (key * 0x9E3779B97F4A7C15L >>> (Long.SIZE - SLOT_BITS));
    }
}
