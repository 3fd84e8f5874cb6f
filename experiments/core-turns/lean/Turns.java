import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Several builds of the core take turns on one tape in one JVM, so that they meet the same noise.
 * Arguments: the tape, a distribution's lib/, and for each build a directory with the core's classes and a compiled Turn.
 */
public final class Turns {
    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        List<Supplier<long[]>> cores = new ArrayList<>();
        for (int next = 2; next < arguments.length; next++) {
            List<URL> path = new ArrayList<>(List.of(new File(arguments[next]).toURI().toURL()));
            File own = new File(arguments[next], "lib");
            for (File jar : (own.exists() ? own : new File(arguments[1])).listFiles()) {
                path.add(jar.toURI().toURL());
            }
            ClassLoader loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            cores.add((Supplier<long[]>) loader.loadClass("Turn").getConstructor(Path.class).newInstance(Path.of(arguments[0])));
        }
        long most = Long.getLong("records", Long.MAX_VALUE);
        long[][] totals = new long[cores.size()][];
        for (int round = 0; totals[0] == null || totals[0][4] == 0 && totals[0][2] < most; round++) {
            for (int turn = 0; turn < cores.size(); turn++) {
                int core = (round + turn) % cores.size();
                totals[core] = cores.get(core).get();
            }
        }
        for (int core = 0; core < cores.size(); core++) {
            long[] total = totals[core];
            System.out.printf("%s deciding %d ns a record, publishing %d, chain %016x%n", arguments[core + 2], total[0] / total[2], total[1] / total[2], total[3]);
        }
    }
}
