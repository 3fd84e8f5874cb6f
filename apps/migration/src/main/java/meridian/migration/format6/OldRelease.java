package meridian.migration.format6;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.migration.FileTrees;
import meridian.migration.MigrationException;

/** The jars of the release that wrote format 6, in a class loader of their own. Only they know what its records meant. */
public final class OldRelease {
    private final URLClassLoader loader;

    private OldRelease(URL[] classPath) {
        loader = new URLClassLoader("a8213a42", classPath, ClassLoader.getPlatformClassLoader());
    }

    /** @param directory an unpacked release, or a checkout that has been built */
    public static OldRelease at(Path directory) throws IOException {
        Path lib = Stream.of("lib", "dist/latest/lib")
                .map(directory::resolve)
                .filter(Files::isDirectory)
                .findFirst()
                .orElseThrow(
                        () -> new MigrationException(
                                directory
                                        + " is not a release: it has neither lib nor dist/latest. In a checkout, './meridian --help' builds it"));
        List<URL> jars = new ArrayList<>();
        for (Path jar : FileTrees.list(lib)) {
            jars.add(jar.toUri().toURL());
        }
        OldRelease release = new OldRelease(jars.toArray(URL[]::new));
        if (!release.writesFormat6()) {
            throw new MigrationException(
                    lib + " is not of the release that wrote data format 6, which is commit a8213a42");
        }
        return release;
    }

    private boolean writesFormat6() {
        try {
            Field format = loader.loadClass("meridian.platform.disk.DataFormat").getDeclaredField("CURRENT");
            format.setAccessible(true);
            return format.get(null).equals("6");
        } catch (ReflectiveOperationException anotherRelease) {
            return false;
        }
    }

    Class<?> type(String name) {
        try {
            return loader.loadClass(name);
        } catch (ClassNotFoundException e) {
            throw new MigrationException("the old release is incomplete: it lacks " + name, e);
        }
    }

    /** The one method of that name. */
    Call method(String type, String name) {
        Method method = Stream.of(type(type).getDeclaredMethods())
                .filter(each -> each.getName().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new MigrationException("the old release is not a8213a42: " + type + " lacks " + name));
        method.setAccessible(true);
        return (target, arguments) -> unwrapped(() -> method.invoke(target, arguments));
    }

    Object constant(String type, String name) {
        return unwrapped(() -> type(type).getField(name).get(null));
    }

    /** The public constructor with that one parameter. */
    Function<Object, Object> constructor(String type, Class<?> parameter) {
        var constructor = unwrapped(() -> type(type).getConstructor(parameter));
        return argument -> unwrapped(() -> constructor.newInstance(argument));
    }

    /** Wraps a byte array in the old release's own kind of buffer. */
    Function<Object, Object> buffers() {
        return constructor("org.agrona.concurrent.UnsafeBuffer", byte[].class);
    }

    @FunctionalInterface
    interface Call {
        /** @param target null for a static method */
        Object on(Object target, Object... arguments);
    }

    @FunctionalInterface
    private interface Reflection<T> {
        T run() throws ReflectiveOperationException;
    }

    private static <T> T unwrapped(Reflection<T> reflection) {
        try {
            return reflection.run();
        } catch (InvocationTargetException e) {
            throw new MigrationException("the old release failed: " + e.getCause(), e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new MigrationException("the old release is not a8213a42: " + e, e);
        }
    }
}
