package meridian.frontend.clearing;

import static meridian.frontend.clearing.TraderRequest.require;

import java.util.regex.Pattern;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * The fields that an order, a replace or a mass cancel may have. One that is ignored could make it trade in a way that its sender has not
 * asked for, so every field of the standard is refused unless it is listed here. docs/fix.md has the same lists.
 */
final class OrderFields {
    /** A tag from here on means only what two parties have agreed, and the venue has agreed to none. */
    private static final int FIRST_USER_DEFINED = 5_000;

    /** By each tag that may be given only once, since only one value could be honoured or judged, its own bit. */
    private static final Long2LongHashMap BITS = new Long2LongHashMap(0);

    // The bits of the tags that the venue acts on in each kind of request.
    static final long OF_CANCEL_OF_ALL = bits(Tag.ACCOUNT, Tag.CL_ORD_ID, Tag.SYMBOL, Tag.MASS_CANCEL_REQUEST_TYPE);
    static final long OF_CANCEL_OF_BOOK = OF_CANCEL_OF_ALL | bits(Tag.SECURITY_TYPE, Tag.PRODUCT, Tag.CURRENCY);
    static final long OF_ORDER = bits(Tag.ACCOUNT, Tag.CL_ORD_ID, Tag.SYMBOL, Tag.SECURITY_TYPE, Tag.PRODUCT)
            | bits(Tag.CURRENCY, Tag.SIDE, Tag.ORD_TYPE, Tag.PRICE, Tag.STOP_PX, Tag.ORDER_QTY, Tag.CASH_ORDER_QTY)
            | bits(Tag.MAX_FLOOR, Tag.TIME_IN_FORCE, Tag.EXPIRE_TIME, Tag.EXPIRE_DATE, Tag.EXEC_INST)
            | bits(Tag.POSITION_EFFECT, Tag.PEG_OFFSET_VALUE, Tag.CONTINGENCY_TYPE, Tag.TOT_NO_ORDERS)
            | bits(Tag.TRIGGER_PRICE_TYPE, Tag.SELF_MATCH_PREVENTION_INSTRUCTION);
    static final long OF_REPLACE = OF_ORDER | bits(Tag.ORIG_CL_ORD_ID);

    private static final long OF_LEVERAGE =
            bits(Tag.ACCOUNT, Tag.COLL_ASGN_ID, Tag.SYMBOL, Tag.LEVERAGE, Tag.MARGIN_MODE);

    private static final IntHashSet HARMLESS = new IntHashSet();

    /** By tag, the values that ask for nothing but what the venue does anyway. */
    private static final Int2ObjectHashMap<Pattern> HARMLESS_AS = new Int2ObjectHashMap<>();

    static {
        // The standard header and trailer.
        harmless(34, 35, 43, 49, 50, 52, 56, 57, 89, 90, 91, 93, 97, 115, 116, 122, 128, 129, 142, 143, 144, 145);
        harmless(212, 213, 347, 369, 627, 628, 629, 630, 1128, 1129, 1156);
        // Other names for the order, its times, and notes.
        harmless(37, 66, 526, 583, 60, 75, 229, 586, 58, 354, 355);
        // Other names for the instrument, which Symbol decides, and a price for comparison.
        harmless(22, 48, 454, 455, 456, 106, 107, 348, 349, 350, 351, 207, 100, 461, 140);
        // Who is behind the order, and in what capacity.
        harmless(453, 447, 448, 452, 802, 523, 803, 2376, 109, 76, 439, 440, 581, 660, 47, 204, 528, 529, 582, 1815);
        // What regulators ask to be recorded.
        harmless(376, 377, 480, 481, 494, 513, 1028, 1029, 1031, 1032, 1724, 2593, 2594, 2595, 768, 769, 770, 771);
        // How a broker handles, charges for and books it.
        harmless(21, 12, 13, 479, 497, 635, 70, 427, 589, 590, 591);

        // Engines fill in a 0 for a count or an amount that does not apply. As a QtyType (854) it means units.
        harmlessAs("0+(\\.0*)?", 78, 192, 202, 218, 232, 236, 386, 389, 516, 640, 711, 849, 854, 864, 957);
        harmlessAs("0+(\\.0*)?", Tag.PRICE, Tag.STOP_PX, Tag.ORDER_QTY, Tag.CASH_ORDER_QTY); // In a mass cancel.
        harmlessAs("[01]", 63); // SettlType: regular, or cash.
        harmlessAs("0", 81, 775); // ProcessCode and BookingType: regular.
        harmlessAs("N", 114, 121); // LocateReqd and ForexReq.
        harmlessAs("1(\\.0*)?", 228, 231); // Factor and ContractMultiplier.
        harmlessAs("2", 423); // PriceType: per unit.
    }

    private OrderFields() {}

    /** Throws {@link meridian.protocol.fix.FixFormatException} for the first that it may not have. */
    static void check(FixMessage request, long honoured) {
        long given = 0;
        for (int field = 0; field < request.fieldCount(); field++) {
            int tag = request.tagAt(field);
            long bit = BITS.get(tag);
            require((given & bit) == 0 && ((honoured & bit) != 0 || isHarmless(request, tag)), tag);
            given |= bit;
        }
    }

    /** A CollateralAssignment may have any other field, but none of its terms twice. */
    static void checkLeverage(FixMessage request) {
        long given = 0;
        for (int field = 0; field < request.fieldCount(); field++) {
            long bit = BITS.get(request.tagAt(field)) & OF_LEVERAGE;
            require((given & bit) == 0, request.tagAt(field));
            given |= bit;
        }
    }

    private static boolean isHarmless(FixMessage request, int tag) {
        if (tag >= FIRST_USER_DEFINED || HARMLESS.contains(tag)) {
            return true;
        }
        Pattern values = HARMLESS_AS.get(tag);
        return values != null && values.matcher(request.text(tag)).matches();
    }

    private static long bits(int... tags) {
        long bits = 0;
        for (int tag : tags) {
            if (!BITS.containsKey(tag)) {
                BITS.put(tag, 1L << BITS.size());
            }
            bits |= BITS.get(tag);
        }
        return bits;
    }

    private static void harmless(int... tags) {
        for (int tag : tags) {
            HARMLESS.add(tag);
        }
    }

    private static void harmlessAs(String values, int... tags) {
        bits(tags);
        for (int tag : tags) {
            HARMLESS_AS.put(tag, Pattern.compile(values));
        }
    }
}
