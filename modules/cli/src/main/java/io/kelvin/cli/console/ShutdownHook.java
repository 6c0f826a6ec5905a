package io.kelvin.cli.console;

import io.kelvin.core.KelvinException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** An action that runs if the process is interrupted or terminated before {@link #close}. */
public final class ShutdownHook implements AutoCloseable {
  private final Thread thread;

  public ShutdownHook(Closeable action, Terminal terminal) {
    thread =
        new Thread(
            () -> {
              try {
                action.close();
              } catch (IOException | KelvinException failure) {
                terminal.printNote("cleanup failed: " + failure.getMessage());
              }
              terminal.hideProgress();
            });
    Runtime.getRuntime().addShutdownHook(thread);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException alreadyShuttingDown) {
      // The JVM exits when the action ends. Returning would report the errors that it causes.
      new Semaphore(0).acquireUninterruptibly();
    }
  }
}
