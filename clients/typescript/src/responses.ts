import { decode } from "@msgpack/msgpack";
import { createError, type ErrorResponse, findErrorType, RangelogError } from "./errors.js";

export const MESSAGE_PACK_TYPE = "application/vnd.msgpack";

type Fields = Record<string, unknown>;

/**
 * Returns the fields of a success, or throws the broker's RangelogError. Any other error means that
 * the response is not from a broker. `target` names the request.
 */
export function decodeResponse(
  target: string,
  statusCode: number,
  contentType: string,
  content: Buffer,
): Fields {
  const mediaType = contentType.split(";")[0]?.trim().toLowerCase();
  if (mediaType === MESSAGE_PACK_TYPE && statusCode < 300) {
    // The library's own decoding would drop a byte order mark from a header's name.
    const { records, ...fields } = decode(content, {
      useBigInt64: true,
      rawStrings: true,
    }) as Fields;
    return { ...(decodeStrings(fields) as Fields), records };
  }
  const fields: unknown = mediaType === "application/json" && JSON.parse(`${content}`);
  if (!isObject(fields) || (statusCode >= 300 && !isBrokerError(statusCode, fields))) {
    throw new Error(`status ${statusCode}, not from a broker`);
  }
  if (statusCode >= 300) {
    throw createError(fields as ErrorResponse);
  }
  if ("records" in fields) {
    throw createUnexpectedError(
      `${target}: records are not MessagePack; proxies must forward the header Accept`,
    );
  }
  return fields;
}

export function requireFields(target: string, fields: Fields, names: readonly string[]): void {
  const missingName = names.find((name) => fields[name] === undefined);
  if (missingName !== undefined) {
    throw createUnexpectedError(`${target}: the response lacks the field "${missingName}"`);
  }
}

function createUnexpectedError(message: string): RangelogError {
  return new RangelogError({ code: "UNEXPECTED_RESPONSE", message });
}

/** A proxy's own errors may have a code and a message too. */
function isBrokerError(statusCode: number, { code, message, failures }: Fields): boolean {
  return (
    typeof code === "string" &&
    typeof message === "string" &&
    (statusCode < 500 || findErrorType(code) !== undefined || failures !== undefined)
  );
}

function decodeStrings(value: unknown): unknown {
  if (Buffer.isBuffer(value)) {
    return value.toString();
  }
  return isObject(value)
    ? Object.fromEntries(Object.entries(value).map(([name, field]) => [name, decodeStrings(field)]))
    : value;
}

function isObject(value: unknown): value is Fields {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
