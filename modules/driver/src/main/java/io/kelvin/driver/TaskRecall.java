package io.kelvin.driver;

import io.kelvin.protocol.proto.ExecutorCommand;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the nodes that give back tasks which they have not started; see journal/task-recall.md.
 */
final class TaskRecall {
  /** A victim has over this many times the waiting tasks of its thief, counting all queries. */
  private static final int MIN_BACKLOG_RATIO = 4;

  private TaskRecall() {}

  /** Asks {@code victim} for the tasks that it has beyond {@code maxTaskCount}. */
  static void requestExcessTasks(Participant victim, int maxTaskCount) {
    WorkList workList = victim.workList;
    int count = Math.min(workList.recallableTaskCount, workList.sentTaskCount - maxTaskCount);
    if (count > 0) {
      workList.thief = null;
      workList.recallableTaskCount = 0;
      victim.channel.send(ExecutorCommand.newBuilder().setRecalledTaskCount(count).build());
    }
  }

  /** Asks the busiest nodes for half of their recallable tasks, each for one of the least busy. */
  static void requestTasks(List<Participant> participants, Predicate<Participant> maySteal) {
    List<Participant> byBacklog =
        participants.stream()
            .sorted(Comparator.comparingInt(node -> node.workList.waitingTaskCount))
            .toList();
    Iterator<Participant> thieves = byBacklog.stream().filter(maySteal).iterator();
    for (Participant victim : byBacklog.reversed()) {
      WorkList workList = victim.workList;
      if (workList.recallableTaskCount > 0 && thieves.hasNext()) {
        Participant thief = thieves.next();
        if (workList.waitingTaskCount <= MIN_BACKLOG_RATIO * thief.workList.waitingTaskCount) {
          return;
        }
        workList.thief = thief;
        victim.channel.send(
            ExecutorCommand.newBuilder()
                .setRecalledTaskCount(Math.ceilDiv(workList.recallableTaskCount, 2))
                .build());
      }
    }
  }
}
