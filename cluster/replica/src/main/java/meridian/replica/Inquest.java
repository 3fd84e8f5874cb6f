package meridian.replica;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.disk.DiskRoom;
import meridian.platform.disk.SharedDisk;
import meridian.replica.certify.ChainHistory;
import meridian.replica.peer.PeerClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a fenced replica does besides rebuilding: finds where it went wrong, and keeps the evidence. */
final class Inquest {
    private static final Logger LOG = LoggerFactory.getLogger(Inquest.class);
    private static final int EVIDENCE_KEPT = 3;

    private final Node node;
    private final PeerClient peers;

    Inquest(Node node, PeerClient peers) {
        this.node = node;
        this.peers = peers;
    }

    /**
     * The first number whose chain value differs from that of the witnesses that outvoted us. If none does, the damage
     * had changed no outcome yet, and the answer is the first number not applied. If they cannot say, it is the first
     * that was not certified.
     */
    CompletableFuture<Long> firstDivergence(ChainHistory chains, long certified, List<Integer> accusers) {
        long first = Math.max(certified + 1, chains.oldest());
        if (accusers.isEmpty() || first > chains.newest()) {
            return CompletableFuture.completedFuture(chains.newest() + 1);
        }
        return search(
                chains,
                first,
                accusers.stream()
                        .flatMap(id -> node.cluster().node(id).stream())
                        .toList());
    }

    private CompletableFuture<Long> search(ChainHistory chains, long first, List<NodeConfig> witnesses) {
        if (witnesses.isEmpty()) {
            return CompletableFuture.completedFuture(first);
        }
        return peers.chains(witnesses.get(0), first, chains.newest())
                .exceptionally(failure -> new long[0])
                .thenCompose(theirs -> {
                    for (int i = 0; i < theirs.length; i++) {
                        if (theirs[i] != chains.at(first + i)) {
                            return CompletableFuture.completedFuture(first + i);
                        }
                    }
                    return search(
                            chains,
                            first + theirs.length,
                            theirs.length > 0 ? witnesses : witnesses.subList(1, witnesses.size()));
                });
    }

    /** Blocks. The file lists every record of the state, for comparison with a replay to the same number. */
    void keepEvidence(Core core, long firstDivergence, String reason) {
        Path directory = node.config().directory().resolve("evidence");
        Path file = directory.resolve("%019d.state.gz".formatted(core.sequence()));
        Path draft = node.config().directory().resolve("evidence.draft");
        // The disk may be a sequencer's too. Compressed, the text is smaller than the state.
        if (!DiskRoom.hasRoomFor(node.config().directory(), core.stateBytes())) {
            LOG.warn("there is no room for the evidence in {}", directory);
            return;
        }
        try {
            Files.createDirectories(directory);
            SharedDisk.delete(draft);
            try (PrintWriter out = new PrintWriter(new BufferedWriter(
                    new OutputStreamWriter(new QuickGzip(SharedDisk.appendInBursts(draft)), StandardCharsets.UTF_8)))) {
                out.printf(
                        "# %s at %d; first divergent number %d: %s%n",
                        node.config().name(), core.sequence(), firstDivergence, reason);
                core.dump(out::println);
            } finally {
                Files.move(draft, file, StandardCopyOption.REPLACE_EXISTING); // Even a part is worth having.
            }
            try (Stream<Path> files = Files.list(directory)) {
                for (Path old : files.sorted(Comparator.reverseOrder())
                        .skip(EVIDENCE_KEPT)
                        .toList()) {
                    SharedDisk.delete(old);
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("the evidence in {} is incomplete", file, e);
        }
    }

    /** A million orders are hundreds of megabytes of text. */
    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
