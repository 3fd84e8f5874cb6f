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
        this.id = venue.nextExecutionId();
        this.price = price;
        this.quantity = quantity;
        this.notional = maker.signed(maker.instrument.down(price, maker.signed(quantity)));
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
