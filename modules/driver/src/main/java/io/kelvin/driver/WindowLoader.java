package io.kelvin.driver;

import io.kelvin.planner.PlanSize;
import io.kelvin.planner.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Loads the requested windows of a large query, just ahead of the tasks that are running. */
final class WindowLoader {
  /** Lists and cuts windows. */
  interface Source {
    /** Calls {@code onLoaded} on the event loop, unless the driver stops first. */
    void loadWindow(int window, Consumer<List<Task>> onLoaded);
  }

  private final Source source;
  private final TaskTable tasks;
  private final CoverageTable coverageTable;
  private final TaskDispatcher dispatcher;
  private final List<Participant> participants;
  private final Runnable onLoaded;
  private boolean isLoading;

  WindowLoader(
      Source source,
      TaskTable tasks,
      CoverageTable coverageTable,
      TaskDispatcher dispatcher,
      List<Participant> participants,
      Runnable onLoaded) {
    this.source = source;
    this.tasks = tasks;
    this.coverageTable = coverageTable;
    this.dispatcher = dispatcher;
    this.participants = participants;
    this.onLoaded = onLoaded;
  }

  void loadWindowIfDue() {
    int window = tasks.findRequestedWindow();
    if (isLoading || window < 0 || coverageTable.getOpenCount() == 0) {
      return;
    }
    long coreCount = participants.stream().mapToInt(runner -> runner.node.getCoreCount()).sum();
    // Tasks of tiny tiles have many ranges each, so few of them fill the heap.
    long minCount =
        Math.min(
            PlanSize.MIN_QUEUED_TASK_COUNT, 2 * tasks.estimateTaskCount() / tasks.getWindowCount());
    if (dispatcher.getQueuedCount()
        <= Math.max(minCount, PlanSize.MIN_QUEUED_TASKS_PER_CORE * coreCount)) {
      isLoading = true;
      tasks.retainTasks(dispatcher::isActive);
      source.loadWindow(window, loaded -> acceptWindow(window, loaded));
    }
  }

  private void acceptWindow(int window, List<Task> loaded) {
    isLoading = false;
    boolean isNew = window == tasks.getListedWindowCount();
    int firstTask = tasks.addWindow(window, loaded);
    if (isNew) {
      coverageTable.addTasks(firstTask, loaded);
    }
    dispatcher.enqueueTasks(IntStream.range(firstTask, firstTask + loaded.size()));
    tasks.retainTasks(dispatcher::isActive);
    onLoaded.run();
    loadWindowIfDue();
  }
}
