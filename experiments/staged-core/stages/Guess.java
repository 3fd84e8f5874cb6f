package meridian.core.stages;

import meridian.core.trading.DirectOwner;
import meridian.protocol.sbe.RejectReason;

/** What a book is told about the sender of a request, packed into a number: some facts, and the answers to expect. */
final class Guess {
    // A bit for each question that an Owner answers with yes or no.
    static final int ROOM_FOR_ORDER = 1;
    static final int ROOM_FOR_ICEBERG = 1 << 1;
    static final int LARGE = 1 << 2;
    static final int FREE = 1 << 3;
    static final int INITIAL = 1 << 4;
    static final int MAINTENANCE = 1 << 5;
    static final int AFFORDS_ANYTHING = FREE | INITIAL | MAINTENANCE;

    /** A fact: the order that the request names was placed earlier in this run. */
    static final int PLACED_IN_RUN = 1 << 6;

    private static final int BARRED_SHIFT = 8;
    private static final int FIRM_SHIFT = 16;
    private static final int ACCOUNT_SHIFT = 32;
    private static final RejectReason[] REASONS = RejectReason.values();

    private Guess() {}

    /** @param flags the answers about money, and whether the order was placed in this run */
    static long of(DirectOwner sender, int flags) {
        RejectReason barred = sender.whyBarred();
        return (long) sender.accountId() << ACCOUNT_SHIFT
                | sender.firmBps() << FIRM_SHIFT
                | (barred == null ? 0 : barred.ordinal() + 1) << BARRED_SHIFT
                | (sender.hasRoomForOrder() ? ROOM_FOR_ORDER : 0)
                | (sender.hasRoomForIceberg() ? ROOM_FOR_ICEBERG : 0)
                | (sender.isLarge() ? LARGE : 0)
                | flags;
    }

    static boolean says(long guess, int flag) {
        return (guess & flag) != 0;
    }

    static RejectReason whyBarred(long guess) {
        int code = (int) guess >>> BARRED_SHIFT & 0xFF;
        return code == 0 ? null : REASONS[code - 1];
    }

    static int firmBps(long guess) {
        return (int) guess >>> FIRM_SHIFT;
    }

    static int account(long guess) {
        return (int) (guess >>> ACCOUNT_SHIFT);
    }
}
