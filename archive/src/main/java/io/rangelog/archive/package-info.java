/**
 * The format of an archived stream. Its blocks are cut into <i>row groups</i>, whose records are
 * sorted by key hash and stored as Parquet. A <i>manifest</i> lists them.
 *
 * <ul>
 *   <li>The objects hold everything of the original blocks, which a reader can restore exactly.
 *   <li>A manifest exists only after each of its objects was read back and gave those blocks.
 *   <li>A reader uses no byte without checking its checksum, and never reads Parquet's own
 *       metadata, which has none. Damage gives a {@code MalformedDataException}, and never fewer
 *       records.
 * </ul>
 */
package io.rangelog.archive;
