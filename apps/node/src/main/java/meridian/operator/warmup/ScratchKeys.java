package meridian.operator.warmup;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.operator.keys.KeyMaker;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;

/** Scratch nodes run inside a real node's process, so if that one has keys, no other local user may reach their ports either. */
final class ScratchKeys {
    private ScratchKeys() {}

    /** They are from an authority of their own, so they open nothing else. */
    static ClusterConfig addTo(ClusterConfig scratch, Path directory) {
        ClusterConfig keyed = new ClusterConfig(
                scratch.name(),
                scratch.operatorCredential(),
                scratch.nodes(),
                scratch.settings(),
                Optional.of(new Keys(directory.resolve("keys"))));
        KeyMaker.makeMissing(keyed, List.of());
        return keyed;
    }
}
