package io.rangelog.cli.common;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * For a directory that the command creates if it is missing. A list of directories would otherwise
 * become the name of one.
 */
public final class DirectoryConverter implements ITypeConverter<Path> {
  private static final Pattern LIST_SEPARATOR = Pattern.compile(",|[:;\\s]\\.{0,2}/");

  @Override
  public Path convert(String value) {
    Path directory = Path.of(value);
    String missingPart = "";
    for (Path path = directory; path != null && !Files.exists(path); path = path.getParent()) {
      missingPart = "/" + path.getFileName() + missingPart;
    }
    if (LIST_SEPARATOR.matcher(missingPart).find()) {
      throw new TypeConversionException(
          "'%s' looks like a list, but must be one directory. Combine several disks with RAID or LVM. If this is the name of one directory, create it first"
              .formatted(value));
    }
    return directory;
  }
}
