/**
 * The interfaces, configuration and shared types of a broker's durable state. The package {@code
 * engine} implements them.
 */
package io.rangelog.storage;
