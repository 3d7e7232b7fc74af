package io.rangelog.simulated;

/** Decides what happens to a frame that is about to reach its destination host. */
public interface FrameInterceptor {
  /** What TCP allows to happen to a frame. It cannot be dropped alone. */
  enum Action {
    DELIVER,
    /**
     * Holds the frame, and all later ones in its direction. The interceptor is asked again after
     * {@link SimulatedNetwork#releaseHeldFrames}.
     */
    HOLD,
    /** Drops the frame and resets its connection. */
    RESET
  }

  Action interceptFrame(Frame frame);
}
