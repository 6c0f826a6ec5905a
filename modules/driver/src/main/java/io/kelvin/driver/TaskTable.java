package io.kelvin.driver;

import io.kelvin.planner.Decomposition;
import io.kelvin.planner.Task;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * The definitions of the tasks that are in use. Windows are <em>listed</em> in order, which numbers
 * their tasks. A task that is needed again, for a later pass or after a failure, has its window
 * loaded again. A query of one window keeps all its tasks.
 */
final class TaskTable {
  /** Stands for the tasks of the windows that are not listed yet. Every slice misses it. */
  static final int UNLISTED_TASK = Integer.MAX_VALUE;

  private final Map<Integer, Task> definitions = new HashMap<>();

  /** The first task of each listed window, and then the number of listed tasks. */
  private final int[] firstTasks;

  private final BitSet requestedWindows = new BitSet();
  private int listedCount;

  TaskTable(Decomposition decomposition) {
    firstTasks = new int[decomposition.getWindowCount() + 1];
    addWindow(0, decomposition.tasks());
  }

  int getWindowCount() {
    return firstTasks.length - 1;
  }

  int getListedWindowCount() {
    return listedCount;
  }

  boolean isFullyListed() {
    return listedCount == getWindowCount();
  }

  /** Returns the number of tasks, which is an estimate until every window is listed. */
  long estimateTaskCount() {
    return (long) firstTasks[listedCount] * getWindowCount() / listedCount;
  }

  /** Returns a task that is queued or running, or for which {@link #isLoaded} is true. */
  Task getTask(int task) {
    return Objects.requireNonNull(definitions.get(task));
  }

  boolean isLoaded(int task) {
    return definitions.containsKey(task);
  }

  /** Asks for the window of a task that is not loaded. */
  void requestTask(int task) {
    // Windows without tasks repeat a number, and the last of equal numbers is the task's window.
    int position = Arrays.binarySearch(firstTasks, 0, listedCount + 1, task);
    int window = position >= 0 ? position : -position - 2;
    while (window < listedCount && firstTasks[window + 1] == task) {
      window++;
    }
    requestedWindows.set(window);
  }

  /** Returns the window to load next, or -1. */
  int findRequestedWindow() {
    int window = requestedWindows.nextSetBit(0);
    return window < getWindowCount() ? window : -1;
  }

  /** Adds a listed window again, or the next one, and returns the number of its first task. */
  int addWindow(int window, List<Task> tasks) {
    int firstTask = firstTasks[window];
    int endTask = Math.addExact(firstTask, tasks.size());
    if (window == listedCount) {
      firstTasks[++listedCount] = endTask;
      requestedWindows.set(listedCount);
    } else if (endTask != firstTasks[window + 1]) {
      throw new IllegalStateException(
          "window %d had %d tasks, and now has %d"
              .formatted(window, firstTasks[window + 1] - firstTask, tasks.size()));
    }
    requestedWindows.clear(window);
    for (int index = 0; index < tasks.size(); index++) {
      definitions.put(firstTask + index, tasks.get(index));
    }
    return firstTask;
  }

  /** Unloads the tasks that fail {@code isInUse}. */
  void retainTasks(IntPredicate isInUse) {
    definitions.keySet().removeIf(task -> !isInUse.test(task));
  }
}
