package meridian.operator.cli.trading;

import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import picocli.CommandLine.Option;

/** A command that any trader may give. */
abstract class TraderCommand extends ClusterCommand {
    @Option(
            names = {"-s", "--session"},
            paramLabel = "ID",
            defaultValue = "${env:MERIDIAN_SESSION:-" + ExampleVenue.ALICE + "}",
            description = "Whose session. Default: $MERIDIAN_SESSION, else 11, the first of the example's traders.")
    private int sessionId;

    // Lets a command through while a program has the session; there is no gain in speed. It is off because that program
    // is logged out, which can cancel its orders. Give it when that program is hung or must stop (journal/bugs/LB6).
    @Option(names = "--take-over", description = "Make a request even if that logs another program out of the session.")
    private boolean takesOver;

    Venue venue() {
        return target.venue(sessionId).takingOver(takesOver);
    }
}
