/** The compute node: driver, executor, tile uploads and result downloads. */
package io.kelvin.compute;
