package meridian.core.state;

/** The execution being settled. One object serves them all. */
public final class Execution {
    private final Venue venue;
    private long id;
    private long price;
    private long quantity;
    private long notional;

    public Execution(Venue venue) {
        this.venue = venue;
    }

    /** @param maker the side in whose favour the notional is rounded */
    public void begin(BookSide maker, long price, long quantity) {
        begin(price, quantity, maker.signed(maker.instrument.down(price, maker.signed(quantity))));
    }

    public void begin(long price, long quantity, long notional) {
        this.id = venue.nextExecutionId();
        this.price = price;
        this.quantity = quantity;
        this.notional = notional;
    }

    public long id() {
        return id;
    }

    public long price() {
        return price;
    }

    public long notional() {
        return notional;
    }

    public long quantity() {
        return quantity;
    }
}
