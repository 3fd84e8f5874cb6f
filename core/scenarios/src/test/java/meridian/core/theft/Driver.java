package meridian.core.theft;

import meridian.core.Core;
import meridian.core.view.ExchangeView;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;

/**
 * The one place where the search meets the core. To search a core that is driven in another way, give {@link Search}
 * another factory. When {@code records} returns, that record's outputs must have been delivered and the view must show it.
 */
record Driver(RecordHandler records, ExchangeView view) {
    @FunctionalInterface
    interface Factory {
        Driver start(OutputHandler outputs);
    }

    static Driver direct(OutputHandler outputs) {
        Core core = new Core(outputs);
        return new Driver(core, core);
    }
}
