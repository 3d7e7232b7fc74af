/**
 * What all parts of the data plane share: configuration, the runtime, and the channels to
 * coordinators and to other brokers' data planes. Everything runs on the data loop.
 */
package io.rangelog.broker.dataplane.common;
