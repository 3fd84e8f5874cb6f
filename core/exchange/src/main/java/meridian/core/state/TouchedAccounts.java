package meridian.core.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The accounts whose margin may have changed other than by a price, for each reader since it last asked. It is no part of the state. */
public final class TouchedAccounts {
    /** A role that closes cannot say so to the core. So the oldest reader is forgotten, and would count as new. */
    private static final int MOST_READERS = 4;

    private record Backlog(Object reader, BitSet accounts) {}

    private final BitSet sinceAnybodyAsked = new BitSet();
    private final List<Backlog> backlogs = new ArrayList<>();

    public void add(int account) {
        sinceAnybodyAsked.set(account);
    }

    /** A reader is known by the set that it brings. Returns false, and adds nothing, if this one is new. */
    @SuppressWarnings("ReferenceEquality")
    public boolean addTo(BitSet reader) {
        boolean known = false;
        for (Backlog backlog : backlogs) {
            backlog.accounts().or(sinceAnybodyAsked);
            if (backlog.reader() == reader) {
                reader.or(backlog.accounts());
                backlog.accounts().clear();
                known = true;
            }
        }
        sinceAnybodyAsked.clear();
        if (!known) {
            backlogs.add(new Backlog(reader, new BitSet()));
        }
        if (backlogs.size() > MOST_READERS) {
            backlogs.remove(0);
        }
        return known;
    }
}
