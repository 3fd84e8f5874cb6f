package meridian.migration.format6;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import meridian.migration.FileTrees;
import meridian.migration.MigrationException;
import meridian.platform.config.TextFile;

/** A node of the old cluster file, and where its directory is to be found on this machine. */
public record OldNode(int id, String name, Set<String> roles, String host, Path directory) {
    private static final Set<String> FRONT_END_ROLES = Set.of("orders", "feeds", "queries", "clearing");

    /** What holds history in a node's directory. The rest, such as notes of operators' actions, suits either format. */
    public static final Pattern HISTORY = Pattern.compile(
            "(raft|stream|checkpoint|lives|origin|fetched|seal|rehearsal|snapshots|output|evidence|other-history|live)([-.].*)?");

    /** Today's reader would refuse the file, since settings have changed. */
    public static List<OldNode> listedIn(Path clusterFile) throws IOException {
        List<OldNode> nodes = new ArrayList<>();
        for (JsonNode node : parse(clusterFile).path("node")) {
            Set<String> roles = new HashSet<>();
            node.path("roles").forEach(role -> roles.add(role.asText()));
            String name = node.path("name").asText();
            if (roles.isEmpty() || !name.matches("[A-Za-z0-9][A-Za-z0-9_.-]*") || !node.hasNonNull("directory")) {
                throw new MigrationException(clusterFile + ", [[node]] number " + (nodes.size() + 1)
                        + " lacks a name, roles or a directory");
            }
            Path directory = clusterFile
                    .toAbsolutePath()
                    .resolveSibling(node.path("directory").asText())
                    .normalize();
            nodes.add(new OldNode(
                    node.path("id").asInt(),
                    name,
                    Set.copyOf(roles),
                    node.path("host").asText(),
                    directory));
        }
        if (nodes.isEmpty()) {
            throw new MigrationException(clusterFile + " is not a cluster file: it has no [[node]]");
        }
        return nodes;
    }

    private static JsonNode parse(Path clusterFile) throws IOException {
        try {
            return new TomlMapper().readTree(TextFile.read(clusterFile));
        } catch (JacksonException e) {
            throw new MigrationException(clusterFile + " is not valid TOML: " + e.getOriginalMessage(), e);
        }
    }

    static List<OldNode> withRole(List<OldNode> nodes, String role) {
        return nodes.stream().filter(node -> node.roles.contains(role)).toList();
    }

    public OldNode at(Path copy) {
        return new OldNode(id, name, roles, host, copy);
    }

    public boolean isFrontEnd() {
        return FRONT_END_ROLES.containsAll(roles);
    }

    public boolean keepsTheStream() {
        return roles.contains("sequencer") || roles.contains("relay");
    }

    /** The files that change as soon as the old release takes a record, in a directory that keeps the stream. */
    public static List<Path> newestFilesIn(Path directory) throws IOException {
        List<Path> files = new ArrayList<>(FileTrees.filesUnder(directory.resolve("raft")));
        files.addAll(FileTrees.filesUnder(directory.resolve("checkpoint")));
        FileTrees.list(directory.resolve("stream")).stream()
                .filter(file -> file.toString().endsWith(".stream"))
                .max(Comparator.naturalOrder())
                .ifPresent(files::add);
        return files;
    }
}
