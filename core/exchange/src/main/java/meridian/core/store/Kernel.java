package meridian.core.store;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/** Linux's {@code mmap}, {@code madvise} and {@code mprotect}. They are found by reflection, since this is compiled for a Java that cannot call them. */
final class Kernel {
    static final long DISCARD = 4;
    static final long HUGE_PAGES = 14;
    static final long SMALL_PAGES = 15;

    private static final long NO_DUMP = 16;
    private static final long READ_AND_WRITE = 3;
    private static final long READ_AND_EXECUTE = 5;
    private static final long PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;
    private static final int FIRST_JAVA = 22;

    private Kernel() {}

    private static final class Calls {
        static final MethodHandle MMAP = find("mmap", 6);
        static final MethodHandle MADVISE = find("madvise", 3);
        static final MethodHandle MPROTECT = find("mprotect", 3);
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

    static boolean advise(long address, long bytes, long advice) {
        return (int) call(Calls.MADVISE, address, bytes, advice) == 0;
    }

    /** Makes a function with no result of machine code that returns at once and takes so many words. Is null if the kernel refuses. */
    static MethodHandle load(byte[] code, int arguments) {
        long address = reserve(code.length);
        if (address == 0) {
            return null;
        }
        new UnsafeBuffer(address, code.length).putBytes(0, code);
        if ((int) call(Calls.MPROTECT, address, (long) code.length, READ_AND_EXECUTE) != 0) {
            return null;
        }
        try {
            Object start =
                    foreign("MemorySegment").getMethod("ofAddress", long.class).invoke(null, address);
            Object critical = foreign("Linker$Option")
                    .getMethod("critical", boolean.class)
                    .invoke(null, false);
            return MethodHandles.dropReturn(link(start, arguments, critical));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static long call(MethodHandle function, Object... arguments) {
        try {
            return (long) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle find(String name, int arguments) {
        try {
            Object library = foreign("Linker").getMethod("defaultLookup").invoke(linker());
            Optional<?> address = (Optional<?>)
                    foreign("SymbolLookup").getMethod("find", String.class).invoke(library, name);
            return link(address.orElseThrow(), arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Its arguments and its result are all words. */
    private static MethodHandle link(Object address, int arguments, Object... wanted)
            throws ReflectiveOperationException {
        Object word = foreign("ValueLayout").getField("JAVA_LONG").get(null);
        Object[] words = (Object[]) Array.newInstance(foreign("MemoryLayout"), arguments);
        Arrays.fill(words, word);
        Object signature = foreign("FunctionDescriptor")
                .getMethod("of", foreign("MemoryLayout"), words.getClass())
                .invoke(null, word, words);
        Object options = Array.newInstance(foreign("Linker$Option"), wanted.length);
        System.arraycopy(wanted, 0, options, 0, wanted.length);
        return (MethodHandle) foreign("Linker")
                .getMethod(
                        "downcallHandle", foreign("MemorySegment"), foreign("FunctionDescriptor"), options.getClass())
                .invoke(linker(), address, signature, options);
    }

    private static Object linker() throws ReflectiveOperationException {
        return foreign("Linker").getMethod("nativeLinker").invoke(null);
    }

    private static Class<?> foreign(String name) throws ClassNotFoundException {
        return Class.forName("java.lang.foreign." + name);
    }
}
