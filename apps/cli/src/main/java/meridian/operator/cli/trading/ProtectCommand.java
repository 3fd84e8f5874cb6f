package meridian.operator.cli.trading;

import java.time.Duration;
import meridian.client.Decimals;
import meridian.client.Protection;
import meridian.client.TraderClient;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.operator.cli.TypedDuration;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "protect",
        description = "Have an account's quotes pulled once too much of them is filled.",
        footer = {
            "",
            "Once the protection has tripped, the account cannot quote until you give this command again.",
            "",
            "  ./meridian protect --window 2s --fills 10 --notional 250000"
        })
public final class ProtectCommand extends TraderCommand {
    @Option(
            names = "--window",
            paramLabel = "TIME",
            defaultValue = "1s",
            converter = TypedDuration.class,
            description = "For how long fills are counted, from 1ms to 60s. Default: 1s.")
    private Duration window;

    @Option(names = "--fills", paramLabel = "N", description = "It trips at this many fills.")
    private int fills;

    @Option(names = "--notional", paramLabel = "AMOUNT", description = "It trips once fills are worth this much.")
    private String notional;

    @Option(
            names = "--asset",
            paramLabel = "ASSET",
            defaultValue = "" + Catalogue.MARGIN_ASSET,
            description =
                    "The notional is in this asset, and counts on the books quoted in it. Default: the margin asset.")
    private String assetSymbol;

    @Option(names = "--off", description = "Turn the protection off.")
    private boolean off;

    @Override
    public Integer call() {
        if (off == (fills != 0 || notional != null)) {
            throw new OperatorException("give --fills, --notional or both, or else --off");
        }
        if (window.isZero() || window.compareTo(Duration.ofMinutes(1)) > 0) {
            throw new OperatorException("--window must be from 1ms to 60s");
        }
        Venue venue = venue();
        Protection protection = off ? Protection.OFF : Protection.within(window).fills(fills);
        if (notional != null) {
            Asset asset = Catalogue.of(venue).asset(assetSymbol);
            long atoms = Decimals.parse(notional, asset.decimals());
            if (atoms < 0 || (atoms == 0 && fills == 0)) {
                throw new OperatorException("--notional must be positive");
            }
            protection = protection.notional(asset.id(), atoms);
        }
        try (TraderClient trader = venue.trader(response -> {})) {
            long sequence = Venue.outcome(trader.setProtection(protection)).sequence();
            out().printf(
                            "The protection of account %d is %s (sequence %d).%n",
                            trader.accountId(), off ? "off" : "on", sequence);
        }
        return 0;
    }
}
