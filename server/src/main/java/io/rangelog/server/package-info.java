/** Assembles one broker process from the production network, disk and threads. */
package io.rangelog.server;
