package meridian.operator.cli.venue;

import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-access",
        description = "After a restore or another loss of records, let books be opened and withdrawals be made again.",
        footer = {"", "It opens no book: 'meridian resume --all' or 'meridian auction' does that."})
public final class ConfirmAccessCommand extends OperatorCommand {
    @Option(
            names = "--changes-are-repeated",
            description =
                    "Confirms that you have repeated every revocation, change of password or roles, and block that was lost.")
    private boolean repeated;

    @Override
    public Integer call() {
        if (!repeated) {
            throw new OperatorException(
                    "a key that was revoked in the lost records works again, and so does a password that was changed."
                            + " Repeat every such revocation, change of password or roles, and block from your own records."
                            + " Then give this command with --changes-are-repeated");
        }
        return request(
                "Access is confirmed, and books can be opened",
                operator -> operator.confirmAccess(),
                Map.of(RejectReason.UnknownRequest, "before cluster version 6 there is nothing to confirm"));
    }
}
