package io.rangelog.kafka;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * The SASL/PLAIN authentication of one connection. The password is a token; the user name is
 * ignored.
 */
final class SaslExchange {
  private static final String MECHANISM = "PLAIN";

  /** Is empty in a cluster without tokens. */
  private final Supplier<Optional<Predicate<String>>> getTokenCheck;

  private volatile String token = "";
  private boolean expectsCredentials;
  private short handshakeVersion;

  SaslExchange(Supplier<Optional<Predicate<String>>> getTokenCheck) {
    this.getTokenCheck = getTokenCheck;
  }

  /** Returns the empty string before the authentication, and in a cluster without tokens. */
  String getToken() {
    return token;
  }

  boolean isPending() {
    return token.isEmpty() && getTokenCheck.get().isPresent();
  }

  boolean isRevoked() {
    return !token.isEmpty() && !isKnown(token);
  }

  SaslHandshakeResponseData handleHandshake(SaslHandshakeRequestData request, short version) {
    handshakeVersion = version;
    List<String> mechanisms = isPending() ? List.of(MECHANISM) : List.of();
    expectsCredentials = mechanisms.contains(request.mechanism());
    return new SaslHandshakeResponseData()
        .setMechanisms(mechanisms)
        .setErrorCode(
            (expectsCredentials ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code());
  }

  SaslAuthenticateResponseData handleCredentials(SaslAuthenticateRequestData request) {
    if (!expectsCredentials) {
      throw new InvalidRequestException("SaslAuthenticate must follow a successful SaslHandshake");
    }
    expectsCredentials = false;
    String[] fields = new String(request.authBytes(), StandardCharsets.UTF_8).split("\0", -1);
    if (fields.length != 3 || !isKnown(fields[2])) {
      return new SaslAuthenticateResponseData()
          .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
          .setErrorMessage("the password is not a token in the broker's tokens file");
    }
    token = fields[2];
    return new SaslAuthenticateResponseData();
  }

  /** After version 0 of the handshake, the credentials are a frame without a request header. */
  boolean expectsRawCredentials() {
    return expectsCredentials && handshakeVersion == 0;
  }

  /** Throws if they are refused, because only a closed connection can report that. */
  void handleRawCredentials(byte[] credentials) {
    SaslAuthenticateResponseData response =
        handleCredentials(new SaslAuthenticateRequestData().setAuthBytes(credentials));
    if (response.errorCode() != Errors.NONE.code()) {
      throw new SaslAuthenticationException(response.errorMessage());
    }
  }

  private boolean isKnown(String candidate) {
    return getTokenCheck.get().filter(check -> check.test(candidate)).isPresent();
  }
}
