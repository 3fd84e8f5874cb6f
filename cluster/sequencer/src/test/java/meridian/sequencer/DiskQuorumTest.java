package meridian.sequencer;

import java.nio.file.Path;
import java.util.List;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class DiskQuorumTest {
    @Test
    void onlyVotersReportOnTheirDisksAndOnlyTheyMakeTheQuorum(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            for (String reporting : List.of("sequencer-1", "sequencer-4")) {
                cluster.stop(reporting);
                cluster.startAsProcess(reporting);
                cluster.awaitAllReady();
            }
            cluster.await("reports of four voters", () -> reports(cluster).contains("4 needs 3;"));

            cluster.changeMembers(List.of("sequencer-1", "sequencer-2", "sequencer-3"));

            cluster.await("reports of three voters", () -> reports(cluster).endsWith("1 needs 2;".repeat(3)));
        }
    }

    private static String reports(Cluster cluster) {
        StringBuilder all = new StringBuilder();
        SegmentReader.replay(
                StreamLog.directoryIn(cluster.directory("sequencer-2")),
                1,
                Long.MAX_VALUE,
                (sequence, time, kind, writerId, payload, offset, length) -> {
                    if (length >= Envelope.HEADER_BYTES
                            && Envelope.templateId(payload, offset) == DiskReportDecoder.TEMPLATE_ID) {
                        var report =
                                new DiskReportDecoder().wrapAndApplyHeader(payload, offset, new MessageHeaderDecoder());
                        all.append(writerId)
                                .append(" needs ")
                                .append(report.quorum())
                                .append(';');
                    }
                });
        return all.toString();
    }
}
