/** Registration and liveness of storage and compute nodes. */
package io.kelvin.coordinator.membership;
