import {
  type ConnectionOptions,
  checkServerIdentity,
  type DetailedPeerCertificate,
} from "node:tls";
import { AsnConvert } from "@peculiar/asn1-schema";
import { Certificate, CertificateList, type Name } from "@peculiar/asn1-x509";

// It also matches an incomplete list, which must not be ignored.
const PEM_LIST = /-----BEGIN X509 CRL-----([^-]*)/g;
// A list that is appended to a comment without a final newline starts in that comment's line.
const COMMENT_LINE = /^[\uFEFF \t]*#(?!.*BEGIN X509 CRL-----[ \t]*\r?\n[ \t]*\w).*/gm;

/**
 * Returns the options that refuse a server if a revocation list of `ca` names any certificate of its
 * chain. The option `crl` of Node.js would refuse every broker of a CA that has no list, or an
 * overdue one.
 */
export function createRevocationOptions(
  ca: string | Buffer | undefined,
): ConnectionOptions & { maxCachedSessions?: number } {
  const text = `${ca}`.replace(COMMENT_LINE, "");
  const revokedIds = new Set(
    [...text.matchAll(PEM_LIST)].flatMap(([, base64]) => listRevokedIds(base64 ?? "")),
  );
  if (revokedIds.size === 0) {
    return {};
  }
  return {
    // A resumed session skips the check.
    maxCachedSessions: 0,
    checkServerIdentity: (host, certificate) =>
      checkServerIdentity(host, certificate) ??
      findRevocation(certificate as DetailedPeerCertificate, revokedIds),
  };
}

function listRevokedIds(base64: string): string[] {
  try {
    const { tbsCertList } = AsnConvert.parse(Buffer.from(base64, "base64"), CertificateList);
    return (tbsCertList.revokedCertificates ?? []).map(({ userCertificate }) =>
      formatId(tbsCertList.issuer, userCertificate),
    );
  } catch (cause) {
    throw new TypeError("ca has an invalid revocation list", { cause });
  }
}

function findRevocation(leaf: DetailedPeerCertificate, revokedIds: Set<string>): Error | undefined {
  // A root is its own issuer, which the set does not add again.
  const chain = new Set([leaf]);
  for (const certificate of chain) {
    const { issuer, serialNumber } = AsnConvert.parse(certificate.raw, Certificate).tbsCertificate;
    if (revokedIds.has(formatId(issuer, serialNumber))) {
      const error = new Error(`CN=${certificate.subject.CN} is revoked`);
      return Object.assign(error, { code: "CERT_REVOKED" });
    }
    chain.add(certificate.issuerCertificate ?? certificate);
  }
  return undefined;
}

function formatId(issuer: Name, serialNumber: ArrayBuffer): string {
  return [AsnConvert.serialize(issuer), serialNumber]
    .map((bytes) => Buffer.from(bytes).toString("hex"))
    .join("/");
}
