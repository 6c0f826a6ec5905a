/** What every node shares: configuration, identity, heartbeats and calls to the leader. */
package io.kelvin.cluster;
