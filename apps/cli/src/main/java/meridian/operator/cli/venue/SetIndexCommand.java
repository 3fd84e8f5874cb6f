package meridian.operator.cli.venue;

import java.util.Map;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** It never confirms a jump by itself: a mistyped price is just what the second message is there to catch. */
@Command(name = "set-index", description = "Send one index price by hand, to a book with no quorum of feeds.")
public final class SetIndexCommand extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Parameters(
            index = "1",
            paramLabel = "PRICE",
            description = "One far from the index counts only when a second confirms it.")
    private String price;

    @Override
    public Integer call() {
        Instrument instrument = Catalogue.of(venue()).instrument(symbol);
        long units = Decimals.parse(price, instrument.priceDecimals());
        String index = Catalogue.price(instrument, instrument.indexPrice());
        String suspect =
                ("%s is more than %d bps from the index, which stays at %s. Until the next price it is suspect,"
                                + " and a perpetual takes only closing orders. If it is right, send it again; if not, send %3$s")
                        .formatted(price, instrument.indexStepBps(), index);
        long sequence = sequenceOf(
                operator -> operator.indexPrice(instrument.id(), units),
                Map.of(
                        RejectReason.SuspectIndex,
                        suspect,
                        RejectReason.QuorumAlive,
                        "a quorum of the book's feeds is sending prices, and one operator cannot overrule it. If they are wrong, replace them with set-feeds"));
        out().printf("The venue has heard the price (sequence %d).%n", sequence);
        out().flush();

        // An accepted price need not be the index: two prices confirm a jump only as far as the nearer.
        Instrument after = venue().query(queries -> queries.atLeast(sequence).reference())
                .instrument(instrument.id())
                .orElseThrow();
        String result = "The index of " + after.symbol() + " is now " + Catalogue.price(after, after.indexPrice());
        if (after.staleIndex()) {
            throw new OperatorException(result + ", and is not trusted. If " + price + " is right, send it again");
        }
        boolean closingOnly = after.kind() == InstrumentKind.Perpetual && !after.hasQuorum();
        out().println(result
                + (closingOnly ? ". It takes only closing orders until a quorum of its feeds is back." : "."));
        return 0;
    }
}
