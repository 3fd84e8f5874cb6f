package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import org.agrona.collections.IntArrayList;

/** A look that checks the margins of some accounts, and reads some of them in full. */
final class Inspection {
    private static final int MOST_ROWS_READ = 2_048;

    final IntArrayList toCheck = new IntArrayList();
    /** Those that do not fit are left out. */
    final IntArrayList toRead = new IntArrayList();

    final List<Distress> distressed = new ArrayList<>();
    final Readings readings = new Readings();

    Inspection take(Core core) {
        for (int index = 0; index < toCheck.size(); index++) {
            Distress distress = Distress.of(core, toCheck.getInt(index));
            if (distress != null) {
                distressed.add(distress);
            }
        }
        for (int index = 0; index < toRead.size() && readings.rows() < MOST_ROWS_READ; index++) {
            readings.read(core, toRead.getInt(index));
        }
        return this;
    }

    void clear() {
        toCheck.clear();
        toRead.clear();
        distressed.clear();
        readings.clear();
    }
}
