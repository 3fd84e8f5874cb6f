package meridian.reference.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import meridian.protocol.sbe.AuctionUpdateDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.reference.generate.Feature;
import meridian.reference.model.Case;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker on a run with stops, quotes, amendments and auctions, whose books cross. */
class VersionFourChecksTest {
    private final Run run = new Run(4, EnumSet.allOf(Feature.class)).upTo(40_000);

    @TempDir
    Path directory;

    @Test
    void aFaultlessRunPasses() throws IOException {
        assertThat(run.exchange.timesReached(Case.AUCTION_EXECUTION)).isPositive();
        assertThat(run.judge(directory).violations()).isEmpty();
    }

    @Test
    void aWrongTriggerOrAuctionPriceIsCaught() throws IOException {
        PlantedBugs.addOne(run.some(OrderTriggeredDecoder.TEMPLATE_ID), OrderTriggeredDecoder.priceEncodingOffset());
        PlantedBugs.addOne(run.some(AuctionUpdateDecoder.TEMPLATE_ID), AuctionUpdateDecoder.priceEncodingOffset());

        assertThat(run.judge(directory).violations())
                .anyMatch(line -> line.startsWith("WRONG_RESPONSE:") && line.contains("OrderTriggered"))
                .anyMatch(line -> line.startsWith("WRONG_FEED:") && line.contains("AuctionUpdate"));
    }
}
