/** Bulk calls to other nodes, with failure detection. */
package io.kelvin.executor.peer;
