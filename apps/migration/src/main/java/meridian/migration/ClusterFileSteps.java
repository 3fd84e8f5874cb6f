package meridian.migration;

import java.util.regex.Pattern;
import meridian.migration.format6.OldStamp;
import meridian.platform.Setting;
import meridian.platform.config.ClusterId;

/** What has changed in the cluster file since format 6. It edits the text, so that the operator's comments and layout stay. */
final class ClusterFileSteps {
    private static final Pattern RECEIPT_SETTING = Pattern.compile(
            "(?m)^([ \\t]*(?:settings\\.)?)[\"']?(undelivered_keep_s|output_reserve_mb|drop_unarchived_history)[\"']?"
                    + "[ \\t]*=[ \\t]*\\+?([\\d_]+)\\b.*(\\R?)");

    private ClusterFileSteps() {}

    /** Every machine has to come to the same ID, and the last digest is as good as random. */
    static String apply(String oldText, OldStamp end) {
        return ClusterId.putInto(replaceReceiptSettings(oldText), end.digest() >>> 1 | 1);
    }

    /** They have gone. An operator who kept undelivered output for longer than the usual period keeps all output for as long. */
    private static String replaceReceiptSettings(String text) {
        return RECEIPT_SETTING.matcher(text).replaceAll(line -> {
            long value = Long.parseLong(line.group(3).replace("_", ""));
            return line.group(2).equals("undelivered_keep_s") && value > Setting.INITIAL_RETENTION_S.defaultValue()
                    ? "$1initial_retention_s = $3$4"
                    : "";
        });
    }
}
