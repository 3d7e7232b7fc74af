package io.rangelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Separates the named producer IDs of some tokens from all others. A leader encrypts each such ID
 * with the namespace's key, so a client cannot compute an ID that maps to one of another namespace.
 * The encrypted IDs are stored, so neither the derivation nor the cipher may ever change.
 */
public final class ProducerNamespace {
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int BLOCK_BYTES = 16;
  private static final int FINGERPRINT_BYTES = 8;

  private final String name;
  private final SecretKeySpec key;
  private final String fingerprint;

  /** Derives the namespace {@code name} from the {@code fileKey} of a tokens file. */
  ProducerNamespace(byte[] fileKey, String name) {
    Grant.requireName("a namespace", name);
    this.name = name;
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(fileKey, MAC_ALGORITHM));
      byte[] derived = mac.doFinal(name.getBytes(UTF_8));
      key = new SecretKeySpec(derived, 0, BLOCK_BYTES, "AES");
      fingerprint = HexFormat.of().formatHex(derived, BLOCK_BYTES, BLOCK_BYTES + FINGERPRINT_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + MAC_ALGORITHM, e);
    }
  }

  /** Returns 16 hexadecimal digits that identify the mapping of IDs, and do not reveal its key. */
  public String getFingerprint() {
    return fingerprint;
  }

  /** Returns the function from a client's named ID to the stored one. It is not thread-safe. */
  @SuppressWarnings("InsecureCryptoUsage") // One block in ECB mode is a keyed permutation.
  UnaryOperator<ProducerId> createIdMapper() {
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, key);
      byte[] input = new byte[BLOCK_BYTES];
      byte[] output = new byte[BLOCK_BYTES];
      return id -> encryptId(cipher, id, input, output);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no AES", e);
    }
  }

  private static ProducerId encryptId(Cipher cipher, ProducerId id, byte[] input, byte[] output) {
    ByteBuffer.wrap(input).putLong(id.high()).putLong(id.low());
    try {
      cipher.update(input, 0, BLOCK_BYTES, output);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the output has no room for an AES block", e);
    }
    ByteBuffer encrypted = ByteBuffer.wrap(output);
    return ProducerId.fromHash(encrypted.getLong(), encrypted.getLong());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProducerNamespace namespace && key.equals(namespace.key);
  }

  @Override
  public int hashCode() {
    return fingerprint.hashCode();
  }

  /** Returns the form in a tokens file. */
  @Override
  public String toString() {
    return name + ":" + fingerprint;
  }
}
