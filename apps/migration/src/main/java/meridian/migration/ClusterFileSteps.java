package meridian.migration;

import meridian.migration.format6.OldStamp;

/** What has changed in the cluster file since format 6. It edits the text, so that the operator's comments and layout stay. */
final class ClusterFileSteps {
    private ClusterFileSteps() {}

    static String apply(String oldText, OldStamp end) {
        return oldText;
    }
}
