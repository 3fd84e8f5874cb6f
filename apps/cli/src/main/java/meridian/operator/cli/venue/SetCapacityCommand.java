package meridian.operator.cli.venue;

import java.util.Map;
import meridian.operator.cli.OperatorCommand;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-capacity",
        description = "Set how many orders may be open on the whole venue.",
        footer = {"", "Give every replica the heap for it first: see docs/sizing.md."})
public final class SetCapacityCommand extends OperatorCommand {
    @Parameters(paramLabel = "ORDERS", description = "At first 2000000. Lowering it cancels nothing.")
    private int orders;

    @Override
    public Integer call() {
        return request(
                "The venue has room for " + orders + " open orders",
                operator -> operator.setCapacity(orders),
                Map.of(
                        RejectReason.InvalidField,
                        "ORDERS must be from 1 to 8000000",
                        RejectReason.VenueFull,
                        "a replica's heap could not hold that many: see docs/sizing.md"));
    }
}
