package meridian.backup.place;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;

record DirectoryPlace(Path directory) implements Place {
    @Override
    public List<String> list(String folder) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(folder))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException empty) {
            return List.of();
        }
    }

    @Override
    public boolean has(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public byte[] read(String name) throws IOException {
        return Files.readAllBytes(directory.resolve(name));
    }

    @Override
    public void download(String name, Path file) throws IOException {
        Files.copy(directory.resolve(name), file, StandardCopyOption.REPLACE_EXISTING);
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        store(name, new ByteArrayInputStream(bytes));
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            store(name, in);
        }
    }

    /** Only its owner can read a temporary file. It is forced in bursts, since the disk may also be a sequencer's. */
    private void store(String name, InputStream in) throws IOException {
        Path file = directory.resolve(name);
        if (Files.notExists(file.getParent())) {
            Files.createDirectories(file.getParent());
            SharedDisk.forceDirectory(directory);
            SharedDisk.forceDirectory(directory.getParent());
        }
        Path draft = Files.createTempFile(file.getParent(), ".", ".draft");
        try {
            try (OutputStream out = SharedDisk.appendInBursts(draft)) {
                in.transferTo(out);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            SharedDisk.forceDirectory(file.getParent());
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return directory.toString();
    }
}
