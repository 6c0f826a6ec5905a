/** The replicated state: tiles, queries, nodes and users. */
package io.kelvin.catalog;
