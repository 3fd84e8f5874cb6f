package meridian.operator;

import java.util.ResourceBundle;
import meridian.operator.local.Distribution;
import picocli.CommandLine.IVersionProvider;

/** Which release this binary is. */
public final class Release implements IVersionProvider {
    /** The version in the POM, which is also in the name of the release's archive. */
    public static String name() {
        return ResourceBundle.getBundle("meridian.operator.release").getString("name");
    }

    @Override
    public String[] getVersion() {
        return new String[] {
            "meridian " + name() + " (build " + Distribution.current().buildId() + ")"
        };
    }
}
