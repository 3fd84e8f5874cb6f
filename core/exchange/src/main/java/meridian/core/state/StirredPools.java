package meridian.core.state;

import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The isolated pools that may have money to give back at the end of the present record. */
public final class StirredPools {
    private final MarginChoices choices;
    private final LooseEnds looseEnds;
    private final IntArrayList pools = new IntArrayList();
    /** For each of them. It is 0 again if its orders were only set aside for a check. */
    private final LongArrayList changes = new LongArrayList();

    StirredPools(MarginChoices choices, LooseEnds looseEnds) {
        this.choices = choices;
        this.looseEnds = looseEnds;
    }

    public void add(int pool) {
        add(pool, 1);
    }

    /** @param change negative only to take back an earlier one */
    public void add(int pool, long change) {
        int place = (int) choices.get(pool, MarginChoices.PLACE) - 1;
        if (place < 0) {
            looseEnds.note();
            pools.addInt(pool);
            changes.addLong(change);
            choices.set(pool, MarginChoices.PLACE, pools.size());
        } else {
            changes.setLong(place, changes.getLong(place) + change);
        }
    }

    public void takeEach(IntConsumer action) {
        while (!pools.isEmpty()) {
            int pool = pools.popInt();
            choices.set(pool, MarginChoices.PLACE, 0);
            if (changes.popLong() != 0) {
                action.accept(pool);
            }
        }
    }
}
