/**
 * Runs two releases together. A process of the previous release is this release's code with the old
 * wire and feature versions, so it would tolerate new formats. The released schema therefore checks
 * what is stored and sent.
 */
package io.rangelog.simulator.upgrade;
