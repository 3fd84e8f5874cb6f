package meridian.core.stages;

import meridian.core.store.Layout;

/**
 * How a call to an {@link Owner} is written in a mailbox. Its first word has the kind of call, the number of the owner that
 * it was made to, its length and a small argument. Larger arguments and messages follow.
 */
final class Calls {
    /** Begins each record's calls. The argument is its index. */
    static final int RECORD = 0;

    static final int MOVE_TO_SENDER = 1;
    static final int MOVE_TO = 2;
    /** The argument is the asset and then a bit of a {@link Guess}. */
    static final int QUESTION = 3;

    static final int CHARGE = 4;
    static final int CHARGE_UP_TO_BURST = 5;
    static final int COUNT_REQUEST = 6;
    static final int ENROL = 7;
    static final int STRIKE_OFF = 8;
    static final int HOLD = 9;
    static final int CREDIT = 10;
    static final int ADD_REQUIREMENT = 11;
    static final int COVER_SHORTFALL = 12;
    /** The argument is the place of the execution's ID and then the length. */
    static final int TELL = 13;

    static final int REPORT = 14;

    static final int MOST_OWNERS = 8;

    private static final int KIND_BITS = 4;

    private Calls() {}

    /** @param moreBytes how many follow the first word */
    static long of(int kind, int owner, long argument, int moreBytes) {
        return argument << Short.SIZE
                | Mailbox.padded(moreBytes) / Long.BYTES + 1 << Byte.SIZE
                | owner << KIND_BITS
                | kind;
    }

    static int kind(long call) {
        return (int) call & (1 << KIND_BITS) - 1;
    }

    static int owner(long call) {
        return (int) call >>> KIND_BITS & MOST_OWNERS - 1;
    }

    /** In bytes, with the first word. */
    static int length(long call) {
        return ((int) call >>> Byte.SIZE & 0xFF) * Long.BYTES;
    }

    static long argument(long call) {
        return call >>> Short.SIZE;
    }

    /** Makes an argument of two numbers of up to 20 bits. */
    static long pair(int first, int second) {
        return (long) first << Layout.ID_BITS | second;
    }

    static int first(long call) {
        return (int) (argument(call) >>> Layout.ID_BITS);
    }

    static int second(long call) {
        return (int) argument(call) & (1 << Layout.ID_BITS) - 1;
    }
}
