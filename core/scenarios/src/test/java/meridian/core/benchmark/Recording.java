package meridian.core.benchmark;

import meridian.core.fixture.Tape;

/**
 * All of a case's {@link Traffic}, to be played again.
 *
 * @param openingRecords those that open the market and fill the books
 */
record Recording(Tape tape, int openingRecords) {
    static Recording of(Case shape) {
        Tape tape =
                new Tape(72 * (shape.messages() + shape.restingOrders() + 20 * shape.accounts() + 2 * shape.books()));
        Traffic traffic = new Traffic(shape, tape::alsoTo);
        int openingRecords = tape.records();
        traffic.trade(shape.messages());
        return new Recording(tape, openingRecords);
    }
}
