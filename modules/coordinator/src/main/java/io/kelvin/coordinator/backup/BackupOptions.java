package io.kelvin.coordinator.backup;

import java.util.concurrent.Executor;

/**
 * What a coordinator needs for automatic backups.
 *
 * @param buffer the state that the coordinator's log drives
 * @param worker encodes snapshots, which would stall the event loop
 * @param intervalMillis the longest time between two snapshots
 */
public record BackupOptions(CommandBuffer buffer, Executor worker, long intervalMillis) {}
