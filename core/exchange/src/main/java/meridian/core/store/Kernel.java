package meridian.core.store;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Linux's {@code mmap} and {@code madvise}. They are found by reflection, since this is compiled for a Java that cannot call them. */
public final class Kernel {
    static final long DISCARD = 4;
    static final long HUGE_PAGES = 14;
    static final long SMALL_PAGES = 15;

    private static final long NO_DUMP = 16;
    private static final long POPULATE_FOR_WRITING = 23;
    private static final long READ_AND_WRITE = 3;
    private static final long PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;
    private static final int FIRST_JAVA = 22;

    private Kernel() {}

    private static final class Calls {
        static final MethodHandle MMAP = find("mmap", 6);
        static final MethodHandle MADVISE = find("madvise", 3);
    }

    static boolean isReachable() {
        return Runtime.version().feature() >= FIRST_JAVA
                && System.getProperty("os.name").equals("Linux")
                && List.of("amd64", "aarch64").contains(System.getProperty("os.arch"));
    }

    /** Returns the address of so many zeros, or 0 if the kernel refuses, as it does under a limit on addresses or on overcommitting. */
    static long reserve(long bytes) {
        long address = call(Calls.MMAP, 0L, bytes, READ_AND_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1L, 0L);
        if (address == -1) {
            return 0;
        }
        advise(address, bytes, NO_DUMP);
        return address;
    }

    /**
     * Gives memory to the huge pages of a stretch that have none, one at a time, and stops at the first that cannot be written to. It needs
     * Linux 5.14, and is only for a process whose state lies outside the heap.
     */
    public static void fill(long address, long bytes) {
        long page = address & -FlatMemory.HUGE_PAGE_BYTES;
        while (page < address + bytes && advise(page, FlatMemory.HUGE_PAGE_BYTES, POPULATE_FOR_WRITING)) {
            page += FlatMemory.HUGE_PAGE_BYTES;
        }
    }

    static boolean advise(long address, long bytes, long advice) {
        return (int) call(Calls.MADVISE, address, bytes, advice) == 0;
    }

    private static long call(MethodHandle function, Object... arguments) {
        try {
            return (long) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** Its arguments and its result are all words. */
    private static MethodHandle find(String name, int arguments) {
        try {
            Object linker = foreign("Linker").getMethod("nativeLinker").invoke(null);
            Object library = foreign("Linker").getMethod("defaultLookup").invoke(linker);
            Optional<?> address = (Optional<?>)
                    foreign("SymbolLookup").getMethod("find", String.class).invoke(library, name);
            Object word = foreign("ValueLayout").getField("JAVA_LONG").get(null);
            Object[] words = (Object[]) Array.newInstance(foreign("MemoryLayout"), arguments);
            Arrays.fill(words, word);
            Object signature = foreign("FunctionDescriptor")
                    .getMethod("of", foreign("MemoryLayout"), words.getClass())
                    .invoke(null, word, words);
            Object noOptions = Array.newInstance(foreign("Linker$Option"), 0);
            return (MethodHandle) foreign("Linker")
                    .getMethod(
                            "downcallHandle",
                            foreign("MemorySegment"),
                            foreign("FunctionDescriptor"),
                            noOptions.getClass())
                    .invoke(linker, address.orElseThrow(), signature, noOptions);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Class<?> foreign(String name) throws ClassNotFoundException {
        return Class.forName("java.lang.foreign." + name);
    }
}
