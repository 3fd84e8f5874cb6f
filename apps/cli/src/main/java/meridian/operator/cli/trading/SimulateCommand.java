package meridian.operator.cli.trading;

import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.TraderSimulator;
import picocli.CommandLine.Command;

@Command(name = "simulate", description = "Keep the example venue trading. 'up --traders' runs this for you.")
public final class SimulateCommand extends ClusterCommand {
    @Override
    public Integer call() {
        new TraderSimulator(target.venue(ExampleVenue.SIMULATED_TRADERS.get(0))).run();
        return 0;
    }
}
