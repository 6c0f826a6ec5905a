/** The file of a node's disk cache, and the policy that decides which byte ranges it holds. */
package io.kelvin.executor.cache;
