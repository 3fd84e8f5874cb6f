package meridian.risk.liquidation;

import java.util.BitSet;
import meridian.core.Core;
import meridian.protocol.sbe.InstrumentStatus;

/** Which books are open, for one look. A view of an instrument is costly, and accounts in distress hold the same ones. */
final class OpenBooks {
    private final Core core;
    private final BitSet known = new BitSet();
    private final BitSet open = new BitSet();

    OpenBooks(Core core) {
        this.core = core;
    }

    boolean has(int instrumentId) {
        if (!known.get(instrumentId)) {
            known.set(instrumentId);
            open.set(instrumentId, core.instrument(instrumentId).status() == InstrumentStatus.Open);
        }
        return open.get(instrumentId);
    }
}
