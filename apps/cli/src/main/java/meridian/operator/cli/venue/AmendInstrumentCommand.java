package meridian.operator.cli.venue;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.client.query.EndangeredAccount;
import meridian.client.query.ReferenceData;
import meridian.core.admin.MarginStep;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.cli.Table;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.FeeText;
import meridian.operator.venue.NewTerms;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import org.agrona.concurrent.UnsafeBuffer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "amend-instrument",
        description = "Change a book's tick, lot, fees, band, limits, margin or funding while it trades.",
        sortOptions = false,
        footer = {
            "",
            "  ./meridian amend-instrument BTC-USD --tick 0.5 --taker-fee-bps 4",
            "  ./meridian amend-instrument BTC-PERP --initial-margin-bps 2000 --maintenance-margin-bps 1000 --dry-run"
        })
public final class AmendInstrumentCommand extends OperatorCommand {
    private record Change(String term, long before, long after, LongFunction<String> text) {}

    @Parameters(paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Mixin
    private NewTerms options;

    @Option(names = "--dry-run", description = "Only show what would change, and who would be liquidated.")
    private boolean dryRun;

    @Override
    public Integer call() {
        long now = venue().presentSequence();
        Catalogue catalogue =
                new Catalogue(venue().query(client -> client.atLeast(now).reference()));
        ReferenceData.Instrument book = catalogue.instrument(symbol);
        ReferenceData.Asset quote =
                catalogue.reference().asset(book.quoteAssetId()).orElseThrow();
        var draft =
                new AmendInstrumentEncoder().wrap(new UnsafeBuffer(new byte[AmendInstrumentEncoder.BLOCK_LENGTH]), 0);
        AmendInstrumentDecoder terms = options.applyTo(book.presentTerms(draft), book, quote);
        check(book, terms);
        printChanges(book, quote, terms);
        if (terms.maintenanceMarginBps() != book.maintenanceMarginBps()
                || terms.tierQuantity() != book.tierQuantity()
                || (dryRun && book.kind() == InstrumentKind.Perpetual)) {
            printEndangered(
                    book,
                    quote,
                    venue().query(client -> client.atLeast(now)
                            .endangeredBy(book.id(), terms.maintenanceMarginBps(), terms.tierQuantity())));
        }
        if (dryRun) {
            out().println("This was a dry run, so nothing has changed.");
            return 0;
        }
        Map<RejectReason, String> explanations = new EnumMap<>(SetLimitsCommand.EXPLANATIONS);
        explanations.putAll(AmendMemberCommands.NEEDS_VERSION);
        if ((terms.makerFeeDiscount() | terms.takerFeeDiscount()) != 0) {
            explanations.put(RejectReason.FeatureNotActive, AccountTermsCommands.needsVersion(6));
        }
        explanations.put(
                RejectReason.StaleAmendment,
                "somebody else has just amended this book; look at its terms, and try again");
        return request(
                "Amended " + book.symbol(),
                operator -> operator.amendInstrument(book, amendment -> options.applyTo(amendment, book, quote)),
                explanations);
    }

    /** So that a dry run fails as the amendment would. */
    private static void check(ReferenceData.Instrument book, AmendInstrumentDecoder terms) {
        if (book.status() == InstrumentStatus.Delisted) {
            throw new OperatorException(book.symbol() + " has been delisted");
        }
        if (book.kind() == InstrumentKind.Spot) {
            return;
        }
        int highest = MarginStep.highestMaintenanceBps(book.maintenanceMarginBps());
        if (terms.maintenanceMarginBps() > highest) {
            throw new OperatorException(
                    "--maintenance-margin-bps can at most double in one step, to " + highest + " [MarginStepTooLarge]");
        }
        MarginStep step = MarginStep.firstTooLarge(
                book.initialMarginBps(),
                book.tierQuantity(),
                book.maxQuantity(),
                terms.maintenanceMarginBps(),
                terms.tierQuantity());
        if (step != null) {
            throw new OperatorException(
                    "a position of %s would need %d bps of maintenance margin, and could be opened with %d. Raise --initial-margin-bps first, and give traders time [MarginStepTooLarge]"
                            .formatted(
                                    Catalogue.quantity(book, step.size()),
                                    step.newMaintenanceBps(),
                                    step.oldInitialBps()));
        }
    }

    private void printChanges(ReferenceData.Instrument book, ReferenceData.Asset quote, AmendInstrumentDecoder terms) {
        LongFunction<String> price = units -> Catalogue.price(book, units);
        LongFunction<String> quantity = units -> Catalogue.quantity(book, units);
        LongFunction<String> money = atoms -> Catalogue.money(quote, atoms);
        List<Change> changes = Stream.of(
                        new Change("tick", book.tickSize(), terms.tickSize(), price),
                        new Change("lot", book.lotSize(), terms.lotSize(), quantity),
                        new Change("max-price", book.maxPrice(), terms.maxPrice(), price),
                        new Change("max-quantity", book.maxQuantity(), terms.maxQuantity(), quantity),
                        new Change("min-notional", book.minNotional(), terms.minNotional(), money),
                        new Change("max-notional", book.maxNotional(), terms.maxNotional(), money),
                        new Change("band-bps", book.bandBps(), terms.bandBps(), Long::toString),
                        new Change(
                                "maker-fee-bps",
                                book.makerFeeRate(),
                                FeeRates.of(terms.makerFeeBps(), terms.makerFeeDiscount()),
                                FeeText::format),
                        new Change(
                                "taker-fee-bps",
                                book.takerFeeRate(),
                                FeeRates.of(terms.takerFeeBps(), terms.takerFeeDiscount()),
                                FeeText::format),
                        new Change(
                                "initial-margin-bps",
                                book.initialMarginBps(),
                                terms.initialMarginBps(),
                                Long::toString),
                        new Change(
                                "maintenance-margin-bps",
                                book.maintenanceMarginBps(),
                                terms.maintenanceMarginBps(),
                                Long::toString),
                        new Change(
                                "liquidation-fee-bps",
                                book.liquidationFeeBps(),
                                terms.liquidationFeeBps(),
                                Long::toString),
                        new Change(
                                "funding-interval-s",
                                book.fundingIntervalSeconds(),
                                terms.fundingIntervalSeconds(),
                                Long::toString),
                        new Change(
                                "index-timeout-ms",
                                book.indexTimeoutMillis(),
                                terms.indexTimeoutMillis(),
                                Long::toString),
                        new Change("index-step-bps", book.indexStepBps(), terms.indexStepBps(), Long::toString),
                        new Change("tier-quantity", book.tierQuantity(), terms.tierQuantity(), quantity),
                        new Change("max-open-interest", book.maxOpenInterest(), terms.maxOpenInterest(), quantity),
                        new Change("impact-notional", book.impactNotional(), terms.impactNotional(), money))
                .filter(change -> change.before() != change.after())
                .toList();
        if (changes.isEmpty()) {
            throw new OperatorException("that changes none of the terms of " + book.symbol());
        }
        Table table = new Table("TERM", ">NOW", ">AMENDED");
        changes.forEach(change -> table.row(
                change.term(),
                change.text().apply(change.before()),
                change.text().apply(change.after())));
        table.print(out());
        out().println();
    }

    private void printEndangered(
            ReferenceData.Instrument book, ReferenceData.Asset quote, List<EndangeredAccount> accounts) {
        out().printf("Accounts that would be liquidated at the present marks: %d%n", accounts.size());
        if (!accounts.isEmpty()) {
            Table table = new Table(">ACCOUNT", ">POSITION", ">EQUITY", ">MAINTENANCE NOW", ">AMENDED");
            accounts.forEach(account -> table.row(
                    account.accountId(),
                    Catalogue.quantity(book, account.size()),
                    Catalogue.money(quote, account.equity()),
                    Catalogue.money(quote, account.maintenanceMargin()),
                    Catalogue.money(quote, account.amendedMaintenanceMargin())));
            table.print(out());
        }
        out().println();
    }
}
