/**
 * The runtime interfaces in virtual time, with faults. Everything runs on the thread that drives
 * the {@link io.rangelog.simulated.Scheduler}, and every random choice derives from its seed, so a
 * run replays exactly.
 *
 * <pre>{@code
 * Scheduler scheduler = new Scheduler(seed);
 * SimulatedNetwork network = new SimulatedNetwork(scheduler);
 * SimulatedProcess process = scheduler.createProcess("broker1");
 * EventLoop loop = process.createLoop("data");
 * network.attach(process).listen("broker1:7000", acceptor);
 * scheduler.runUntil(() -> done, timeoutNanos);
 * }</pre>
 */
package io.rangelog.simulated;
