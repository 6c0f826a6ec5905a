/** Forward map projections that give the same bits on every machine. */
package io.kelvin.core.projection;
