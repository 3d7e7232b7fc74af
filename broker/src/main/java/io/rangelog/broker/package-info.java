/** Assembles a broker from its storage, its control plane and its data plane. */
package io.rangelog.broker;
