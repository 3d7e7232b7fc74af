package io.rangelog.runtime.file;

import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.UnreadableObjectException;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Keeps each object in a file below a directory, which must exist. */
public final class DirectoryObjectStore implements ObjectStore {
  private final Path root;

  public DirectoryObjectStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  /** A crash may leave a temporary file, which is listed and deleted like an object. */
  @Override
  public void putObject(String key, byte[] content) throws IOException {
    Path path = resolveKey(key);
    Files.createDirectories(path.getParent());
    Path temporaryPath = path.resolveSibling(UUID.randomUUID() + ".tmp");
    try {
      // A channel would keep a direct buffer of the object's size for each thread.
      try (FileOutputStream output = new FileOutputStream(temporaryPath.toFile())) {
        output.write(content);
        output.getFD().sync();
      }
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
    for (Path directory = path.getParent();
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return getRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
    Path path = resolveKey(key);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[(int) Math.min(sizeBytes, Math.max(0, file.length() - offsetBytes))];
      file.seek(offsetBytes);
      file.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw e instanceof FileNotFoundException && Files.notExists(path)
          ? new MissingObjectException(key)
          : new UnreadableObjectException(key, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    int nameOffset = prefix.lastIndexOf('/') + 1;
    Path directory = resolveKey(prefix.substring(0, nameOffset));
    String namePrefix = prefix.substring(nameOffset);
    List<String> keys = new ArrayList<>();
    if (namePrefix.isEmpty()) {
      addKeys(directory, keys);
      return keys;
    }
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(
            directory, path -> path.getFileName().toString().startsWith(namePrefix))) {
      for (Path path : paths) {
        addKeys(path, keys);
      }
    } catch (NoSuchFileException e) {
      // The directory holds no object.
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    return keys;
  }

  private void addKeys(Path start, List<String> keys) throws IOException {
    Files.walkFileTree(
        start,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            keys.add(root.relativize(path).toString());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Path path = resolveKey(key);
    Files.deleteIfExists(path);
    try {
      // The deletion of a link succeeds although its directory has objects.
      for (Path directory = path.getParent();
          directory != null && !directory.equals(root) && !Files.isSymbolicLink(directory);
          directory = directory.getParent()) {
        Files.deleteIfExists(directory);
      }
    } catch (DirectoryNotEmptyException e) {
      // The directory holds other objects.
    }
  }

  private Path resolveKey(String key) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("archive directory " + root + " does not exist");
    }
    Path path = root.resolve(key).normalize();
    if (!path.startsWith(root)) {
      throw new IOException("object key " + key + " is outside of the archive directory");
    }
    return path;
  }
}
