package meridian.operator.cli.nodes;

import java.util.HexFormat;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.venue.Passwords;
import meridian.protocol.Credential;
import picocli.CommandLine.Command;

@Command(
        name = "credential",
        description = "Print the operator_credential line for a new cluster file, making a password if there is none.")
public final class CredentialCommand extends ClusterCommand {
    @Override
    public Integer call() {
        Passwords passwords = Passwords.beside(target.file());
        if (passwords.find(Passwords.FIRST_OPERATOR).isEmpty()) {
            passwords.put(Passwords.FIRST_OPERATOR, Credential.newPassword());
        }
        byte[] credential = Credential.slowOf(passwords.of(Passwords.FIRST_OPERATOR));
        out().printf(
                        "# The password is in %s%noperator_credential = \"%s\"%n",
                        passwords.file(), HexFormat.of().formatHex(credential));
        return 0;
    }
}
