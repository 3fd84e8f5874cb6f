package meridian.core.rules;

import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import meridian.core.UnknownRulesException;

/** The versions that this binary has: the first, and one more for each rules jar on the class path. */
public final class RuleVersions {
    private static final Rules[] VERSIONS = load();

    private RuleVersions() {}

    public static int newest() {
        return VERSIONS.length;
    }

    public static Rules get(int version) {
        if (version < 1 || version > newest()) {
            throw new UnknownRulesException(version, newest());
        }
        return VERSIONS[version - 1];
    }

    private static Rules[] load() {
        TreeMap<Integer, Rules> found = new TreeMap<>(Map.of(1, new RulesV1()));
        for (Rules rules : ServiceLoader.load(Rules.class, Rules.class.getClassLoader())) {
            if (found.put(rules.version(), rules) != null) {
                throw new IllegalStateException("two jars define rules version " + rules.version());
            }
        }
        if (found.lastKey() != found.size()) {
            throw new IllegalStateException("history needs every rules version, but found only " + found.keySet());
        }
        return found.values().toArray(Rules[]::new);
    }
}
