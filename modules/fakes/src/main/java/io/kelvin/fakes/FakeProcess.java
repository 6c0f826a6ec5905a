package io.kelvin.fakes;

import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** The event loop of one process, which can be paused and killed. */
public final class FakeProcess implements EventLoop {
  private final class Action implements Timer, Runnable {
    private final Runnable body;
    private boolean isCancelled;

    Action(Runnable body) {
      this.body = body;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }

    @Override
    public void run() {
      if (isCancelled || isKilled) {
        return;
      }
      if (isPaused) {
        deferredActions.add(this);
      } else {
        body.run();
      }
    }
  }

  private final FakeLoop clock;
  private final long originNanos;
  private final List<Action> deferredActions = new ArrayList<>();
  private boolean isPaused;
  private boolean isKilled;

  /** Creates a process whose monotonic time is that of {@code clock} plus {@code originNanos}. */
  public FakeProcess(FakeLoop clock, long originNanos) {
    this.clock = clock;
    this.originNanos = originNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable body) {
    Action action = new Action(body);
    clock.schedule(delayMillis, action);
    return action;
  }

  @Override
  public long getNanos() {
    return originNanos + clock.getNanos();
  }

  @Override
  public long getEpochMillis() {
    return clock.getEpochMillis();
  }

  /** Returns whether the process is neither paused nor killed. */
  public boolean isRunning() {
    return !isPaused && !isKilled;
  }

  public void pause() {
    isPaused = true;
  }

  /** Runs the actions that became due during the pause, in their order. */
  public void resume() {
    isPaused = false;
    List<Action> dueActions = List.copyOf(deferredActions);
    deferredActions.clear();
    dueActions.forEach(Action::run);
  }

  public void kill() {
    isKilled = true;
    deferredActions.clear();
  }
}
