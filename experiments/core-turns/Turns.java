import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Several builds of the core take turns on one tape in one JVM, so that they meet the same noise.
 * Arguments: the tape, and then BUILD:THREADS for each, where BUILD has lib/ and a compiled Turn in turn/.
 */
public final class Turns {
    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        List<Supplier<long[]>> cores = new ArrayList<>();
        for (int next = 1; next < arguments.length; next++) {
            String[] parts = arguments[next].split(":");
            List<URL> path = new ArrayList<>(List.of(new File(parts[0], "turn/").toURI().toURL()));
            for (File jar : new File(parts[0], "lib").listFiles()) {
                path.add(jar.toURI().toURL());
            }
            ClassLoader loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            cores.add((Supplier<long[]>) loader.loadClass("Turn")
                    .getConstructor(Path.class, int.class)
                    .newInstance(Path.of(arguments[0]), Integer.parseInt(parts[1])));
        }
        long[][] totals = new long[cores.size()][];
        for (int round = 0; totals[0] == null || totals[0][3] == 0; round++) {
            for (int turn = 0; turn < cores.size(); turn++) {
                int core = (round + turn) % cores.size();
                totals[core] = cores.get(core).get();
            }
        }
        for (int core = 0; core < cores.size(); core++) {
            long[] total = totals[core];
            System.out.printf("%s %d ns a record, chain %016x%n", arguments[core + 1], total[0] / total[1], total[2]);
        }
    }
}
