package meridian.replica.snapshot;

import meridian.core.Core;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;

/** A core that has been loaded, and the history that it belongs to. */
public record SavedState(Core core, Stamp stamp) {
    public static SavedState empty(OutputHandler outputs) {
        return new SavedState(new Core(outputs), Stamp.EMPTY);
    }

    public long sequence() {
        return core.sequence();
    }
}
