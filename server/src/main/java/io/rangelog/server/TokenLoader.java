package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a running broker's tokens file. A refused file adds no right, but its revocations take
 * effect, so that no mistake in one line cancels a revocation in another.
 */
final class TokenLoader implements FileWatcher.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(TokenLoader.class);

  private final Path file;
  private final NamespaceFile namespaces;
  private final Consumer<TokenTable> installer;
  private TokenTable tokens;

  /** {@code installer} may refuse a table with an {@link IllegalArgumentException}. */
  TokenLoader(
      Path file, NamespaceFile namespaces, TokenTable tokens, Consumer<TokenTable> installer) {
    this.file = file;
    this.namespaces = namespaces;
    this.tokens = tokens;
    this.installer = installer;
  }

  @Override
  public void loadFiles() throws IOException {
    try {
      TokenTable newTokens = TokensFile.readTokens(file);
      namespaces.requireSameNamespaces(newTokens);
      installTokens(newTokens);
    } catch (IOException | IllegalArgumentException e) {
      TokenTable editedTokens = tokens.applyRevocations(readAsciiText());
      if (editedTokens.getHash() != tokens.getHash()) {
        installTokens(editedTokens);
        LOG.warn("Applied only the revocations of {}", file);
      }
      throw e;
    }
    LOG.info("Loaded {} tokens from {}", tokens.getTokenCount(), file);
  }

  /** Only comments need more than ASCII, so this reads any common encoding, including UTF-16. */
  private String readAsciiText() throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).replaceAll("[^\\x01-\\x7f]", "");
  }

  private void installTokens(TokenTable newTokens) throws IOException {
    installer.accept(newTokens);
    tokens = newTokens;
    namespaces.addNamespaces(newTokens);
  }
}
