package io.kelvin.testing.simulation;

import java.util.function.BiConsumer;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Passes log records to the simulation that runs on the logging thread. */
public final class TraceLogProvider extends NOP_FallbackServiceProvider {
  /** Receives the message of each record, and its exception or null. */
  static final ScopedValue<BiConsumer<String, Throwable>> LISTENER = ScopedValue.newInstance();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> new TraceLogger();
  }

  private static final class TraceLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable failure) {
      String message = MessageFormatter.basicArrayFormat(pattern, arguments);
      if (LISTENER.isBound()) {
        LISTENER.get().accept(message, failure);
      } else if (level != Level.INFO) {
        System.err.println(level + " " + message + (failure == null ? "" : ": " + failure));
      }
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
