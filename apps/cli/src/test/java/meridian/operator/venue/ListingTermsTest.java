package meridian.operator.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.ReferenceData.Instrument;
import meridian.core.Core;
import meridian.core.view.Listing;
import meridian.operator.OperatorException;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SetLimitsEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The command line's defaults and its copy of the limits, held against the core itself. */
class ListingTermsTest {
    private static final Asset USD = new Asset(1, "USD", 6);
    private static final Asset BTC = new Asset(2, "BTC", 8);
    private static final Asset YEN = new Asset(3, "YEN", 0);
    private static final String BITCOIN = "--price 60000 --tick 0.01 --lot 0.00000001";
    private static final String CHEAP_COIN = "--price 0.00001 --tick 0.00000001 --lot 1000";

    private final UnsafeBuffer input = new UnsafeBuffer(new byte[256]);
    private Core core = newVenue();

    @Test
    void bitcoinInSatoshisAllowsAThousandCoinsAtAMillion() {
        for (Listing listing : List.of(list(1, BTC, USD, BITCOIN), list(2, null, USD, BITCOIN))) {
            assertThat(listing.maxPrice()).isGreaterThanOrEqualTo(1_000_000_00L);
            assertThat(listing.maxNotional()).isGreaterThanOrEqualTo(1_000_000_000_000_000L);
            assertThat(listing.minNotional()).isEqualTo(10_000_000);
        }
        assertThat(core.instrument(1).listing().maxQuantity()).isGreaterThanOrEqualTo(1_000_0000_0000L);
        assertThat(core.instrument(2).listing().maxOpenInterest()).isGreaterThanOrEqualTo(1_000_0000_0000L);
        assertThat(list(3, null, USD, BITCOIN + " --max-quantity 1000").maxQuantity())
                .isEqualTo(1_000_0000_0000L);
        assertThat(core.instrument(1).listing().indexStepBps()).isEqualTo(1_000);
        assertThat(core.instrument(2).listing().indexStepBps()).isEqualTo(250);
    }

    @ParameterizedTest
    @ValueSource(strings = {BITCOIN, CHEAP_COIN, BITCOIN + " --max-open-interest 5000", "--price 3 --tick 1 --lot 7"})
    void byDefaultItTakesFiftyLongsToFillTheOpenInterest(String options) {
        Listing listing = list(1, null, USD, options);

        assertThat(listing.maxOpenInterest() / listing.maxQuantity()).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--price 0.1 --tick 0.0001 --lot 1.",
                "--price 150. --tick 0.01 --lot 0.001 --max-price 2500. --max-quantity 2.5 --min-notional 2.5",
                "--price 500. --tick 10. --lot 1000.",
                "--price 2.5 --tick 0.25 --lot 2.5 --tier-quantity 25. --max-open-interest 250. --impact-notional 2.5"
            })
    void trailingZerosChangeNoTerm(String options) {
        for (Asset base : Arrays.asList(BTC, null)) {
            core = newVenue();
            Listing plain = list(1, base, USD, options);
            for (String zeros : List.of("0", "00", "0".repeat(8), "0".repeat(30))) {
                core = newVenue();
                String padded = options.replaceAll("\\.\\d*", "$0\\" + zeros);
                assertThat(list(1, base, USD, padded)).as(padded).isNotNull().isEqualTo(plain);
            }
        }
    }

    @Test
    void fourHundredPerpetualsFitTheBudget() {
        List<String> coins = List.of(BITCOIN, CHEAP_COIN, "--price 3000 --tick 0.05 --lot 0.001");
        for (int id = 1; id <= 400; id++) {
            assertThat(list(id, null, USD, coins.get(id % coins.size()))).isNotNull();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --max-price 50000            | --price is 60000.00
            --max-price 1200000.001      | --max-price: 1200000.001
            --max-quantity 10001         | --max-quantity is 10001.00000000
            --max-open-interest 500000   | --max-open-interest is 500000.00000000
            --band-bps 9001              | --band-bps is 9001
            --maker-fee-bps -6           | --maker-fee-bps is -6
            --taker-fee-bps 126          | at least four times --taker-fee-bps
            --initial-margin-bps 500     | --initial-margin-bps is 500
            --funding-interval-s 86400   | --funding-interval-s is 86400
            --index-step-bps 0           | --index-step-bps is 0
            --impact-notional 0          | --impact-notional must be positive
            """)
    void aRefusalNamesTheTerm(String mistake, String message) {
        assertThatThrownBy(() -> list(1, null, USD, BITCOIN + " " + mistake))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(message);
    }

    /** Each term takes values on both sides of its limits. */
    @Test
    void theCommandLineAndTheCoreAgreeOnWhatCanBeListed() {
        Map<String, String> required = new TreeMap<>(Map.of(
                "--price", "60000 60000 3 0.00001 1e12",
                "--tick", "0.01 0.01 0.05 1 0.00000001 7 0",
                "--lot", "0.001 0.00000001 0.000000001 1 1000 0.25 1e12"));
        Map<String, String> optional = new TreeMap<>(Map.ofEntries(
                Map.entry("--max-price", "1 60000 70000.01 1e10 2e10"),
                Map.entry("--max-quantity", "0.0001 1 10000 1e8 1e12"),
                Map.entry("--min-notional", "-1 0 10 1e11 2e11"),
                Map.entry("--band-bps", "0 1 9000 9001"),
                Map.entry("--index-step-bps", "0 1 10000 10001"),
                Map.entry("--maker-fee-bps", "-6 -5.01 -5 -0.5 0 4.99 5 5.01 6"),
                Map.entry("--taker-fee-bps", "-1 -0.01 0.99 1 5.5 125 125.01 126 1000 1001"),
                Map.entry("--initial-margin-bps", "500 501 10000 10001"),
                Map.entry("--maintenance-margin-bps", "9 19 20 999 1000 5001"),
                Map.entry("--liquidation-fee-bps", "-1 0 1000 1001"),
                Map.entry("--funding-interval-s", "0 1 28800 28801"),
                Map.entry("--index-timeout-ms", "0 1"),
                Map.entry("--tier-quantity", "0 0.3 1000 1e9"),
                Map.entry("--max-open-interest", "1 1000 400000 1e15"),
                Map.entry("--impact-notional", "0 1 1e11 2e11")));
        Random random = new Random(1);
        int listed = 0;
        int refused = 0;
        for (int round = 0; round < 4_000; round++) {
            List<String> options = new ArrayList<>();
            required.forEach((name, values) -> options.add(name + "=" + anyOf(values, random)));
            optional.forEach((name, values) -> {
                if (random.nextInt(10) == 0) {
                    options.add(name + "=" + anyOf(values, random));
                }
            });
            Asset base = random.nextBoolean() ? null : BTC;
            Asset quote = random.nextInt(5) == 0 ? YEN : USD;
            int id = 1 + round % 1_000;
            if (id == 1 || options.toString().contains("--max-")) {
                core = newVenue(); // With all of its budget.
            }
            try {
                assertThat(list(id, base, quote, String.join(" ", options)))
                        .as("%s", options)
                        .isNotNull();
                listed++;
            } catch (OperatorException refusal) {
                assertThat(refusal).hasMessageContaining("--");
                // Most refusals come after the listing has been written, so the core can judge the very same terms.
                send(RecordKind.REQUEST, ListInstrumentEncoder.BLOCK_LENGTH);
                assertThat(core.instrument(id)).as("%s: %s", options, refusal).isNull();
                refused++;
            }
        }
        assertThat(List.of(listed, refused)).allMatch(count -> count > 400);
    }

    @Test
    void raisingTheCeilingKeepsAQuantityThatAnotherOperatorHasLoweredMeanwhile() {
        Instrument readByBoth = limitsOf(list(1, BTC, USD, BITCOIN + " --max-price 1000000 --max-quantity 1000"));

        setLimits(readByBoth, "--max-quantity 5");
        setLimits(readByBoth, "--max-price 1000000000"); // Which allows 100 coins.

        assertThat(core.instrument(1).listing().maxQuantity()).isEqualTo(5_0000_0000L);
    }

    private void setLimits(Instrument asRead, String options) {
        NewLimits.Values limits =
                CommandLine.populateCommand(new NewLimits(), options.split(" ")).of(asRead, USD);
        blank(new SetLimitsEncoder())
                .instrumentId((short) asRead.id())
                .maxPrice(limits.maxPrice())
                .maxQuantity(limits.maxQuantity())
                .maxOpenInterest(limits.maxOpenInterest())
                .keepsLowerQuantity(limits.keepsLowerQuantity() ? Flag.Yes : Flag.No);
        send(RecordKind.REQUEST, SetLimitsEncoder.BLOCK_LENGTH);
    }

    /** Only the terms that {@link NewLimits} reads of a spot book are filled in. */
    private static Instrument limitsOf(Listing book) {
        return new Instrument(
                book.instrumentId(),
                InstrumentKind.Spot,
                "BOOK",
                BTC.id(),
                USD.id(),
                book.priceDecimals(),
                book.quantityDecimals(),
                book.tickSize(),
                book.lotSize(),
                book.maxPrice(),
                book.maxQuantity(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                InstrumentStatus.Open,
                0,
                0,
                0,
                0,
                false,
                0,
                List.of(),
                0,
                0,
                0,
                0);
    }

    private static String anyOf(String values, Random random) {
        String[] choices = values.split(" ");
        return choices[random.nextInt(choices.length)];
    }

    /** Null if the core refuses it. */
    private Listing list(int id, Asset base, Asset quote, String options) {
        ListingTerms terms = CommandLine.populateCommand(new ListingTerms(), options.split(" "));
        terms.encode(blank(new ListInstrumentEncoder()).allowFewerFeeds(Flag.Yes), id, "BOOK-" + id, base, quote);
        send(RecordKind.REQUEST, ListInstrumentEncoder.BLOCK_LENGTH);
        return core.instrument(id) == null ? null : core.instrument(id).listing();
    }

    private Core newVenue() {
        core = new Core(OutputHandler.NOBODY);
        blank(new GenesisEncoder()).clusterVersion((short) 6).rules((short) 1);
        send(RecordKind.SERVICE, GenesisEncoder.BLOCK_LENGTH);
        for (Asset asset : List.of(USD, BTC, YEN)) {
            blank(new ListAssetEncoder())
                    .assetId((short) asset.id())
                    .symbol(asset.symbol())
                    .decimals((short) asset.decimals());
            send(RecordKind.REQUEST, ListAssetEncoder.BLOCK_LENGTH);
        }
        return core;
    }

    private <E extends MessageEncoderFlyweight> E blank(E encoder) {
        input.setMemory(0, input.capacity(), (byte) 0);
        return Envelope.begin(encoder, new MessageHeaderEncoder(), input, 0);
    }

    private void send(RecordKind kind, int blockLength) {
        core.onRecord(
                core.sequence() + 1, 0, kind, Passwords.FIRST_OPERATOR, input, 0, Envelope.HEADER_BYTES + blockLength);
    }
}
