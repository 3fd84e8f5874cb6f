package meridian.core.state;

/** The execution being settled. One object serves them all. */
public final class Execution {
    private final Venue venue;
    private long id;
    private long price;
    private long quantity;

    public Execution(Venue venue) {
        this.venue = venue;
    }

    public void begin(long price, long quantity) {
        this.id = venue.nextExecutionId();
        this.price = price;
        this.quantity = quantity;
    }

    public long id() {
        return id;
    }

    public long price() {
        return price;
    }

    public long quantity() {
        return quantity;
    }
}
