package io.rangelog.protocol.outbox;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the staged records of one outbox. All workers of a group may write to its staging
 * topic, but a drain publishes with the rights of one. It is not thread-safe.
 */
public final class FragmentAuthenticator {
  public static final int SECRET_BYTES = 32;
  public static final int TAG_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public FragmentAuthenticator(ByteString secret) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret.toByteArray(), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + ALGORITHM, e);
    }
  }

  public static ByteString createSecret(RandomGenerator secureRandom) {
    byte[] secret = new byte[SECRET_BYTES];
    secureRandom.nextBytes(secret);
    return ByteString.copyFrom(secret);
  }

  /** Returns the record value for {@code fragment}. */
  public byte[] appendTag(byte[] fragment) {
    byte[] value = Arrays.copyOf(fragment, fragment.length + TAG_BYTES);
    System.arraycopy(mac.doFinal(fragment), 0, value, fragment.length, TAG_BYTES);
    return value;
  }

  /** Returns the fragment in {@code value}, or null if its tag is not of this secret. */
  public byte @Nullable [] extractFragment(byte[] value) {
    if (value.length < TAG_BYTES) {
      return null;
    }
    byte[] fragment = Arrays.copyOf(value, value.length - TAG_BYTES);
    byte[] tag = Arrays.copyOfRange(value, fragment.length, value.length);
    return MessageDigest.isEqual(mac.doFinal(fragment), tag) ? fragment : null;
  }
}
