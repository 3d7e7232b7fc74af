package io.rangelog.runtime.netty;

import io.rangelog.runtime.file.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;

/** The trusted certificates and the revocation lists of one PEM file. */
final class CaFile {
  /** It also matches an incomplete object, which must not be ignored. */
  private static final Pattern PEM_OBJECT =
      Pattern.compile("-----BEGIN (X509 CRL|[A-Z0-9 ]*CERTIFICATE)-----[^-]*(-----END \\1-----)?");

  /** A list that is appended to a comment without a final newline starts in that comment's line. */
  private static final Pattern COMMENT_LINE =
      Pattern.compile("(?m)^[\\uFEFF \\t]*#(?!.*BEGIN X509 CRL-----[ \\t]*\\r?\\n[ \\t]*\\w).*");

  private record CertificateId(X500Principal issuer, BigInteger serialNumber) {}

  private final List<X509CRL> revocationLists = new ArrayList<>();
  private final Set<X509Certificate> authorities = new HashSet<>();
  private final Set<X509Certificate> revokedAuthorities = new HashSet<>();
  private final TrustManagerFactory trust;

  /** Throws {@link IllegalArgumentException} if the file is unreadable or invalid. */
  CaFile(Path file) {
    this(file, readText(file));
  }

  /** Throws {@link IllegalArgumentException} if {@code text}, which is that of file, is invalid. */
  CaFile(Path file, String text) {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      Matcher matcher = PEM_OBJECT.matcher(COMMENT_LINE.matcher(text).replaceAll(""));
      while (matcher.find()) {
        InputStream pem =
            new ByteArrayInputStream(matcher.group().getBytes(StandardCharsets.UTF_8));
        if (matcher.group(1).endsWith("CRL")) {
          revocationLists.add((X509CRL) factory.generateCRL(pem));
        } else {
          authorities.add((X509Certificate) factory.generateCertificate(pem));
        }
      }
      if (authorities.isEmpty()) {
        throw new CertificateException("it has no PEM certificate");
      }
      // A path's validation checks no trust anchor. Each pass follows the issuers one level down.
      List<X509Certificate> revoked;
      do {
        revoked = authorities.stream().filter(this::isRevoked).toList();
      } while (revokedAuthorities.addAll(revoked));
      Set<TrustAnchor> anchors =
          authorities.stream()
              .filter(authority -> !revokedAuthorities.contains(authority))
              .map(authority -> new TrustAnchor(authority, null))
              .collect(Collectors.toSet());
      if (anchors.isEmpty()) {
        throw new CertificateException("each of its certificates is revoked");
      }
      PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null);
      // The JDK's own checker would refuse every broker once a list's next update is overdue.
      parameters.setRevocationEnabled(false);
      parameters.addCertPathChecker(new RevocationChecker());
      trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(new CertPathTrustManagerParameters(parameters));
    } catch (GeneralSecurityException e) {
      throw createError(file, e);
    }
  }

  private static String readText(Path file) {
    try {
      return TextFiles.readText(file, "CA file " + file);
    } catch (IOException e) {
      throw createError(file, e);
    }
  }

  private static IllegalArgumentException createError(Path file, Exception cause) {
    return new IllegalArgumentException(
        "CA file " + file + " is invalid: " + cause.getMessage(), cause);
  }

  TrustManagerFactory getTrust() {
    return trust;
  }

  /**
   * Returns whether a list names {@code certificate}, or each of its issuers in the file is
   * revoked.
   */
  boolean isRevoked(Certificate certificate) {
    return revocationLists.stream().anyMatch(list -> list.isRevoked(certificate))
        || (revokedAuthorities.stream().anyMatch(issuer -> isIssuer(issuer, certificate))
            && authorities.stream()
                .filter(issuer -> isIssuer(issuer, certificate))
                .allMatch(revokedAuthorities::contains));
  }

  /**
   * Returns whether this file lists a certificate that {@code previous} does not, and that is
   * neither one of its authorities nor in {@code knownCertificates}.
   */
  boolean revokesUnknownCertificate(CaFile previous, Stream<X509Certificate> knownCertificates) {
    Set<CertificateId> addedIds = listRevokedIds();
    addedIds.removeAll(previous.listRevokedIds());
    Stream.concat(authorities.stream(), knownCertificates)
        .map(known -> new CertificateId(known.getIssuerX500Principal(), known.getSerialNumber()))
        .forEach(addedIds::remove);
    return !addedIds.isEmpty();
  }

  private Set<CertificateId> listRevokedIds() {
    Set<CertificateId> ids = new HashSet<>();
    for (X509CRL list : revocationLists) {
      Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
      if (entries != null) {
        entries.forEach(
            entry ->
                ids.add(new CertificateId(list.getIssuerX500Principal(), entry.getSerialNumber())));
      }
    }
    return ids;
  }

  private static boolean isIssuer(X509Certificate issuer, Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private final class RevocationChecker extends PKIXCertPathChecker {
    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return false;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
        throws CertPathValidatorException {
      if (isRevoked(certificate)) {
        throw new CertPathValidatorException(
            ((X509Certificate) certificate).getSubjectX500Principal() + " is revoked");
      }
    }
  }
}
