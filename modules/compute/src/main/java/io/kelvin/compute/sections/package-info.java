/** The sections of a stored file, as the catalog receives them. */
package io.kelvin.compute.sections;
