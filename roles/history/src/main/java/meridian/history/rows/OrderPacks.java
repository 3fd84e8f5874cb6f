package meridian.history.rows;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import meridian.protocol.Quotes;
import org.agrona.collections.IntArrayList;
import org.postgresql.core.Oid;

/**
 * Turns rows of {@code order_events} into rows of {@code order_packs}, which {@code packed.sql} describes and reads. A database spends its
 * time and its bytes on each row's header and index entries, and a pack's events share those (journal/1320).
 */
public final class OrderPacks {
    public static final List<String> COLUMNS = List.of(
            "through",
            "last_nanos",
            "block",
            "ends",
            "account_id",
            "session_id",
            "low",
            "high",
            "cancels",
            "bits",
            "tags",
            "tag_keys");

    /** The columns whose values are stored as their places in a list. */
    public static final List<String> WORDS =
            List.of("event", "cancel_reason", "side", "order_type", "time_in_force", "trigger_kind", "trigger_source");

    public static final int ORDERS_PER_BLOCK = 64;
    public static final long LONGEST_NANOS = 1L << 32;

    private static final int MOST_EVENTS = 64;

    /** Beyond so many for each other event, amendments go into packs of their own, which no reader of another order has to open. */
    private static final int AMENDMENTS_PER_EVENT = 2;

    private static final int ROW_BITS = 27;
    private static final long UNFIT = -1;

    // The columns of a row.
    private static final int SEQUENCE = column("sequence");
    private static final int TIME = column("time_nanos");
    private static final int ACCOUNT = column("account_id");
    private static final int SESSION = column("session_id");
    private static final int ORDER_REF = column("order_ref");
    private static final int EVENT = column("event");
    private static final int QUANTITY = column("quantity");
    private static final int PRICE = column("price");
    private static final int INSTRUMENT = column("instrument_id");
    private static final int REDUCE_ONLY = column("reduce_only");
    private static final int TRIGGER_PRICE = column("trigger_price");
    private static final int TAG = column("tag");

    // The fields of a packed event.
    private static final int REF_FIELD = 0;
    private static final int RECORDS_FIELD = 1;
    private static final int NANOS_FIELD = 2;
    private static final int QUANTITY_FIELD = 3;
    private static final int PRICE_FIELD = 4;
    private static final int TERMS_FIELD = 5;
    private static final int STOP_FIELD = 6;
    private static final int FIELDS = 7;
    private static final int BITS_PER_END = 9;

    private record Word(int column, Map<String, Integer> codes) {}

    private final Rows events;
    private final long through;
    private final Word event;
    private final Word reason;
    private final Word side;
    private final Word type;
    private final Word timeInForce;
    private final Word triggerKind;
    private final Word triggerSource;
    private final Rows packs = new Rows(COLUMNS.size());
    private final IntArrayList unpacked = new IntArrayList();

    // The pack that is being filled.
    private final int[] rows = new int[MOST_EVENTS];
    private final long[][] fields = new long[MOST_EVENTS][FIELDS];
    private int count;
    private long block;
    private long firstNanos;
    private long lastNanos;

    /** @param codes for each of {@link #WORDS}, its words' places from 1 */
    public OrderPacks(Rows events, long through, Map<String, Map<String, Integer>> codes) {
        this.events = events;
        this.through = through;
        event = word("event", codes);
        reason = word("cancel_reason", codes);
        side = word("side", codes);
        type = word("order_type", codes);
        timeInForce = word("time_in_force", codes);
        triggerKind = word("trigger_kind", codes);
        triggerSource = word("trigger_source", codes);
    }

    public static int tagKey(int accountId, String tag) {
        CRC32C crc = new CRC32C();
        crc.update((accountId + " " + tag).getBytes(StandardCharsets.UTF_8));
        return (int) crc.getValue();
    }

    /** @param chosen rows, with those of a session together */
    public void pack(int[] chosen) {
        long[] byNumber = new long[chosen.length];
        for (int from = 0, to = 0; from < chosen.length; from = to) {
            for (; to < chosen.length && isSameSession(chosen[from], chosen[to]); to++) {
                byNumber[to] = number(chosen[to]) << ROW_BITS | chosen[to];
            }
            Arrays.sort(byNumber, from, to);
            packSession(byNumber, from, to);
        }
    }

    public Rows packs() {
        return packs;
    }

    /** The rows that have to be stored as they are. */
    public int[] unpacked() {
        return unpacked.toIntArray();
    }

    private void packSession(long[] sorted, int start, int end) {
        for (int from = start, to = start; from < end; from = to) {
            long shared = number(row(sorted[from])) / ORDERS_PER_BLOCK;
            int amendments = 0;
            for (; to < end && number(row(sorted[to])) / ORDERS_PER_BLOCK == shared; to++) {
                amendments += isAmendment(row(sorted[to])) ? 1 : 0;
            }
            boolean areApart = amendments > AMENDMENTS_PER_EVENT * (to - from - amendments);
            for (int place = from; place < to; place++) {
                if (!areApart || !isAmendment(row(sorted[place]))) {
                    add(row(sorted[place]), shared);
                }
            }
            for (int place = from; areApart && place < to; place++) {
                if (isAmendment(row(sorted[place]))) {
                    add(row(sorted[place]), -number(row(sorted[place])));
                }
            }
            finishPack();
        }
    }

    private void add(int row, long itsBlock) {
        long nanos = events.number(row, TIME);
        if (count == MOST_EVENTS
                || itsBlock != block
                || Math.max(lastNanos, nanos) - Math.min(firstNanos, nanos) >= LONGEST_NANOS) {
            finishPack();
        }
        if (!read(row, fields[count])) {
            unpacked.addInt(row);
            return;
        }
        firstNanos = count == 0 ? nanos : Math.min(firstNanos, nanos);
        lastNanos = count == 0 ? nanos : Math.max(lastNanos, nanos);
        block = itsBlock;
        rows[count++] = row;
    }

    /** Returns false if no pack can hold it. An order's new tags stay rows too, whose index finds the one that it had at any record. */
    private boolean read(int row, long[] field) {
        long orderRef = events.number(row, ORDER_REF);
        field[REF_FIELD] = orderRef / Quotes.orderRef(0, 1) * ORDERS_PER_BLOCK + number(row) % ORDERS_PER_BLOCK;
        field[RECORDS_FIELD] = through - events.number(row, SEQUENCE);
        field[QUANTITY_FIELD] = events.number(row, QUANTITY);
        field[PRICE_FIELD] = optional(row, PRICE);
        field[TERMS_FIELD] = at(0, 3, code(row, event))
                | at(3, 6, code(row, reason))
                | at(9, 2, code(row, side))
                | at(11, 2, code(row, type))
                | at(13, 3, code(row, timeInForce))
                | at(16, 2, optional(row, REDUCE_ONLY))
                | at(18, 31, optional(row, INSTRUMENT));
        field[STOP_FIELD] = at(0, 3, code(row, triggerKind))
                | at(3, 3, code(row, triggerSource))
                | at(6, 57, optional(row, TRIGGER_PRICE));
        return number(row) > 0
                && (field[QUANTITY_FIELD] | field[PRICE_FIELD] | field[TERMS_FIELD] | field[STOP_FIELD]) >= 0
                && !(isAmendment(row) && events.text(row, TAG) != null);
    }

    private void finishPack() {
        if (count == 0) {
            return;
        }
        long[] largest = new long[FIELDS];
        long low = ORDERS_PER_BLOCK;
        long high = 0;
        int cancels = 0;
        boolean hasTags = false;
        for (int place = 0; place < count; place++) {
            fields[place][NANOS_FIELD] = lastNanos - events.number(rows[place], TIME);
            for (int field = 0; field < FIELDS; field++) {
                largest[field] |= fields[place][field];
            }
            low = Math.min(low, fields[place][REF_FIELD] % ORDERS_PER_BLOCK);
            high = Math.max(high, fields[place][REF_FIELD] % ORDERS_PER_BLOCK);
            cancels += "Cancelled".equals(events.text(rows[place], EVENT)) ? 1 : 0;
            hasTags |= events.text(rows[place], TAG) != null;
        }
        int[] widths = new int[FIELDS];
        long ends = 0;
        int width = 0;
        for (int field = 0; field < FIELDS; field++) {
            widths[field] = Long.SIZE - Long.numberOfLeadingZeros(largest[field]);
            width += widths[field];
            ends |= (long) width << (BITS_PER_END * field);
        }
        packs.add(through)
                .add(lastNanos)
                .add(block)
                .add(ends)
                .add(events.number(rows[0], ACCOUNT))
                .add(events.number(rows[0], SESSION))
                .add(low)
                .add(high)
                .add(cancels)
                .add(bits(widths, width));
        if (hasTags) {
            addTags();
        } else {
            packs.addNulls(2);
        }
        count = 0;
    }

    /** As PostgreSQL receives a string of bits: their number, and then the bits from the highest on. */
    private byte[] bits(int[] widths, int width) {
        ByteBuffer bits = ByteBuffer.allocate(Integer.BYTES + (count * width + Byte.SIZE - 1) / Byte.SIZE)
                .putInt(count * width);
        long waiting = 0;
        int waitingBits = 0;
        for (int place = 0; place < count; place++) {
            for (int field = 0; field < FIELDS; field++) {
                for (int left = widths[field]; left > 0; ) {
                    int taken = Math.min(left, Integer.SIZE);
                    left -= taken;
                    waiting = waiting << taken | ((fields[place][field] >>> left) & ((1L << taken) - 1));
                    for (waitingBits += taken; waitingBits >= Byte.SIZE; waitingBits -= Byte.SIZE) {
                        bits.put((byte) (waiting >>> (waitingBits - Byte.SIZE)));
                    }
                }
            }
        }
        return (waitingBits == 0 ? bits : bits.put((byte) (waiting << (Byte.SIZE - waitingBits)))).array();
    }

    private void addTags() {
        byte[][] tags = new byte[count][];
        byte[][] keys = new byte[count][];
        for (int place = 0; place < count; place++) {
            String tag = events.text(rows[place], TAG);
            if (tag != null) {
                tags[place] = events.bytes(rows[place], TAG);
                keys[place] = ByteBuffer.allocate(Integer.BYTES)
                        .putInt(tagKey((int) events.number(rows[0], ACCOUNT), tag))
                        .array();
            }
        }
        packs.add(array(Oid.TEXT, tags)).add(array(Oid.INT4, keys));
    }

    /** As PostgreSQL receives one: a single dimension, which may have nulls and counts from 1, and then each element after its length. */
    private static byte[] array(int type, byte[][] elements) {
        int[] header = {1, 1, type, elements.length, 1};
        int length = Integer.BYTES * (header.length + elements.length);
        for (byte[] element : elements) {
            length += element == null ? 0 : element.length;
        }
        ByteBuffer array = ByteBuffer.allocate(length);
        for (int field : header) {
            array.putInt(field);
        }
        for (byte[] element : elements) {
            if (element == null) {
                array.putInt(-1);
            } else {
                array.putInt(element.length).put(element);
            }
        }
        return array.array();
    }

    private boolean isSameSession(int row, int other) {
        return events.number(row, SESSION) == events.number(other, SESSION)
                && events.number(row, ACCOUNT) == events.number(other, ACCOUNT);
    }

    private boolean isAmendment(int row) {
        return "Replaced".equals(events.text(row, EVENT));
    }

    private long number(int row) {
        return Quotes.clientOrderIdOf(events.number(row, ORDER_REF));
    }

    private long code(int row, Word word) {
        String text = events.text(row, word.column());
        return text == null ? 0 : word.codes().getOrDefault(text, (int) UNFIT);
    }

    private long optional(int row, int column) {
        long value = events.number(row, column);
        return value == Rows.NULL ? 0 : value < 0 ? UNFIT : value + 1;
    }

    private static long at(int shift, int bits, long value) {
        return value >>> bits == 0 ? value << shift : UNFIT;
    }

    private static int row(long sortKey) {
        return (int) sortKey & ((1 << ROW_BITS) - 1);
    }

    private static Word word(String name, Map<String, Map<String, Integer>> codes) {
        return new Word(column(name), codes.get(name));
    }

    private static int column(String name) {
        return Table.ORDER_EVENTS.columns().indexOf(name);
    }
}
