package meridian.sequencer.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.raft.engine.Raft;

/**
 * The term and the vote, as two Java properties. Orders wait while a vote is saved, so the file has one length and is overwritten in
 * place, which takes one write of one sector, unless a backup links to it. Every method blocks on the disk.
 */
record VoteFile(Path path) {
    static final String NAME = "raft-meta";

    private static final int BYTES = 64;

    SavedVote read() throws IOException {
        Properties saved = new Properties();
        try (InputStream file = Files.newInputStream(path)) {
            saved.load(file);
            String candidate = saved.getProperty("votedFor", "missing");
            return new SavedVote(
                    Long.parseLong(saved.getProperty("term", "missing")),
                    candidate.isEmpty() ? Raft.NOBODY : Integer.parseInt(candidate));
        } catch (IllegalArgumentException garbled) {
            throw new IOException(path + " is damaged: " + garbled.getMessage(), garbled);
        }
    }

    void save(SavedVote vote) throws IOException {
        String candidate = vote.candidate() == Raft.NOBODY ? "" : Integer.toString(vote.candidate());
        String lines = "term=" + vote.term() + "\nvotedFor=" + candidate + "\n";
        byte[] padded = (lines + "\n".repeat(BYTES - lines.length())).getBytes(StandardCharsets.US_ASCII);
        if (path.toFile().length() != BYTES || !SharedDisk.isOnlyName(path)) {
            SharedDisk.replace(path, padded);
            return;
        }
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (ByteBuffer left = ByteBuffer.wrap(padded); left.hasRemaining(); ) {
                file.write(left);
            }
            file.force(false);
        }
    }
}
