/** The merged states of finished slices that a node keeps for later queries. */
package io.kelvin.executor.state;
