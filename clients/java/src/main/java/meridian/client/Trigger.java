package meridian.client;

import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** The price that an order waits for. It goes by the mark unless told otherwise, or on a spot book by the middle of the price band. */
public record Trigger(TriggerKind kind, TriggerSource source, long price) {
    public static final Trigger NONE = new Trigger(TriggerKind.None, TriggerSource.Mark, 0);

    /** A sell waits for the price to fall to this, and a buy for it to rise. */
    public static Trigger stop(long price) {
        return new Trigger(TriggerKind.Stop, TriggerSource.Mark, price);
    }

    /** A sell waits for the price to rise to this, and a buy for it to fall. */
    public static Trigger takeProfit(long price) {
        return new Trigger(TriggerKind.TakeProfit, TriggerSource.Mark, price);
    }

    /** For a market order on a perpetual. A sell waits for the mark to fall this far below its highest since, and a buy the reverse. */
    public static Trigger trailing(long distance) {
        return new Trigger(TriggerKind.Trailing, TriggerSource.Mark, distance);
    }

    public Trigger byLastTrade() {
        return new Trigger(kind, TriggerSource.LastTrade, price);
    }
}
