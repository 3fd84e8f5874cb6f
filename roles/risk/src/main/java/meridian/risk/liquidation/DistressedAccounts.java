package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The accounts below their maintenance margin. Their objects are used again, and queues name them by number: tens of thousands come
 * and go in a second, and a collection would stop the core to copy each.
 */
final class DistressedAccounts {
    private static final int ACCOUNTS_PER_SLOT = 10;
    private static final int SLOTS_AT_ONCE = 128;

    private final List<DistressedAccount> slots = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    /** By account ID, one more than its slot. */
    private int[] slotsAfter = new int[0];

    /** For {@link #withTicket}. */
    static long ticket(DistressedAccount account) {
        return ((long) account.episode << Integer.SIZE) | account.slot;
    }

    /** Null if it has since recovered, or started afresh. */
    DistressedAccount withTicket(long ticket) {
        DistressedAccount account = inSlot((int) ticket);
        return ticket(account) == ticket ? account : null;
    }

    DistressedAccount inSlot(int slot) {
        return slots.get(slot);
    }

    /** Null if it is not here. */
    DistressedAccount find(int accountId) {
        return accountId >= slotsAfter.length || slotsAfter[accountId] == 0 ? null : inSlot(slotsAfter[accountId] - 1);
    }

    DistressedAccount add(int accountId, long nowNanos) {
        if (accountId >= slotsAfter.length) {
            slotsAfter = Arrays.copyOf(slotsAfter, 2 * Integer.highestOneBit(accountId));
        }
        if (freeSlots.isEmpty()) {
            addSlot();
        }
        DistressedAccount account = inSlot(freeSlots.popInt());
        slotsAfter[accountId] = account.slot + 1;
        account.begin(accountId, nowNanos);
        return account;
    }

    void remove(DistressedAccount account) {
        account.episode++;
        slotsAfter[account.id()] = 0;
        freeSlots.addInt(account.slot);
    }

    /** Makes a few objects ahead of need, so that the collections which copy them come before a crash, and not in it. */
    void prepareFor(int accounts) {
        for (int left = SLOTS_AT_ONCE; left > 0 && slots.size() < accounts / ACCOUNTS_PER_SLOT; left--) {
            addSlot();
        }
    }

    private void addSlot() {
        freeSlots.addInt(slots.size());
        slots.add(new DistressedAccount(slots.size()));
    }

    int size() {
        return slots.size() - freeSlots.size();
    }
}
