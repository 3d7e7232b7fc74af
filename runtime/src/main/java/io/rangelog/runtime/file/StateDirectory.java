package io.rangelog.runtime.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The directory in which a machine remembers its data directories, to detect that one was restored.
 * It must last as long as the data, and no backup of the data may include it.
 */
public final class StateDirectory {
  public static final String HOME_VARIABLE = "XDG_STATE_HOME";

  /** How long a file system keeps its files, in ascending order. */
  enum Lifetime {
    BOOT,
    CONTAINER,
    PERSISTENT;

    static Lifetime fromFileSystemType(String type) {
      return switch (type) {
        case "tmpfs", "ramfs" -> BOOT;
        case "overlay", "fuse.fuse-overlayfs", "aufs" -> CONTAINER;
        default -> PERSISTENT;
      };
    }
  }

  /** An absolute path without symbolic links, and the type of its file system. */
  record Location(Path path, String fileSystemType) {
    /** A directory that does not exist yet will be on the file system of its nearest ancestor. */
    static Location resolvePath(Path directory) throws IOException {
      Path path = directory.toFile().getCanonicalFile().toPath();
      Path ancestor = path;
      while (!Files.exists(ancestor) && ancestor.getParent() != null) {
        ancestor = ancestor.getParent();
      }
      return new Location(path, Files.getFileStore(ancestor).type());
    }

    Lifetime getLifetime() {
      return Lifetime.fromFileSystemType(fileSystemType);
    }
  }

  private StateDirectory() {}

  /** Follows the XDG Base Directory Specification, which ignores a relative path. */
  public static Path getStateHome() {
    Path stateHome = Path.of(System.getenv().getOrDefault(HOME_VARIABLE, ""));
    return stateHome.isAbsolute()
        ? stateHome
        : Path.of(System.getProperty("user.home"), ".local/state");
  }

  static Path getDirectory(Path stateHome) {
    return stateHome.resolve("rangelog");
  }

  /**
   * Returns why a broker on {@code dataDirectory} cannot keep its state under {@code stateHome}.
   */
  public static Optional<String> findRefusal(Path stateHome, Path dataDirectory)
      throws IOException {
    return findRefusal(
        Location.resolvePath(getDirectory(stateHome)), Location.resolvePath(dataDirectory));
  }

  static Optional<String> findRefusal(Location state, Location data) {
    String problem;
    if (state.path().startsWith(data.path())) {
      problem = "is inside data-dir, so a restore of both would go unnoticed";
    } else if (state.getLifetime().compareTo(data.getLifetime()) < 0) {
      problem =
          "is on %s and data-dir is on %s, so a restart would look like a restore"
              .formatted(state.fileSystemType(), data.fileSystemType());
    } else {
      return Optional.empty();
    }
    return Optional.of(
        ("the state directory %s %s; set %s to a persistent directory outside %s, and move the"
                + " state directory there if it exists")
            .formatted(state.path(), problem, HOME_VARIABLE, data.path()));
  }

  /**
   * Checks this process's state directory.
   *
   * @throws IllegalArgumentException if {@link #findRefusal} has a result
   */
  public static void requireSafeLocation(Path dataDirectory) throws IOException {
    Optional<String> refusal = findRefusal(getStateHome(), dataDirectory);
    if (refusal.isPresent()) {
      throw new IllegalArgumentException(refusal.get());
    }
  }
}
