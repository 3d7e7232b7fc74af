/**
 * A black-box check of the promises. It uses only the public client and HTTP API, and shares no
 * code with the checkers of the benchmark or the simulator.
 */
package io.rangelog.audit;
