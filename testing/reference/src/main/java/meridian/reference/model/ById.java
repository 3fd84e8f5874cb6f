package meridian.reference.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A map from the small numbers that the rules use as IDs. It is an array, so finding an entry is one read. */
final class ById<T> {
    private Object[] entries = {};

    /** Null if there is none, whatever the number. */
    @SuppressWarnings("unchecked")
    T get(int id) {
        return id >= 0 && id < entries.length ? (T) entries[id] : null;
    }

    boolean containsKey(int id) {
        return get(id) != null;
    }

    void put(int id, T entry) {
        if (id >= entries.length) {
            entries = Arrays.copyOf(entries, id + id / 4 + 1);
        }
        entries[id] = entry;
    }

    /** In order of ID. */
    void forEach(BiConsumer<Integer, T> action) {
        for (int id = 0; id < entries.length; id++) {
            if (containsKey(id)) {
                action.accept(id, get(id));
            }
        }
    }

    List<T> values() {
        List<T> values = new ArrayList<>();
        forEach((id, entry) -> values.add(entry));
        return values;
    }
}
